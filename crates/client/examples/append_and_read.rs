//! Appends one record and reads its page back. The argument is the path of `cluster.toml`.

use surgepage_client::native::{Operation, encode_record};
use surgepage_client::{Client, ClusterConfig, PageId};

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let path = std::env::args().nth(1).ok_or("usage: append_and_read CLUSTER_FILE")?;
    let client = Client::new(&ClusterConfig::load(path.as_ref())?)?;

    let page_id = PageId::new(1, 0);
    let mut batch = Vec::new();
    encode_record(&mut batch, page_id, Operation::Write { offset: 0, data: b"hello" })?;
    let writer = client.open_writer().await?;
    let appended = writer.append(batch).await?;
    writer.close().await?;

    let page = client.get_page(page_id, appended.end).await?.ok_or("the page is unwritten")?;
    println!("page {page_id} at position {} starts with {:?}", appended.end, page.slice(..5));
    Ok(())
}
