//! Times one client thread against a running cluster, whose file 200 it overwrites. The argument is
//! the path of `cluster.toml`. `python/examples/measure_client.py` and `c/examples/measure_client.c` do
//! the same.

use std::error::Error;
use std::time::{Duration, Instant};

use futures_util::future::try_join_all;
use rustix::time::{ClockId, clock_gettime};
use surgepage_client::native::{Operation, encode_record};
use surgepage_client::{Bytes, Client, ClientError, ClusterConfig, PAGE_SIZE, PageId, Transaction};

const FILE: u128 = 200;
const PAGE_COUNT: u32 = 1024;
const BATCH_PAGES: u32 = 256;
const STEP_DURATION: Duration = Duration::from_secs(2);

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn Error>> {
    let path = std::env::args().nth(1).ok_or("usage: measure_client CLUSTER_FILE")?;
    let client = Client::new(&ClusterConfig::load(path.as_ref())?)?;
    let writer = client.open_writer().await?;
    let (mut images, mut record) = (Vec::new(), Vec::new());
    for block in 0..PAGE_COUNT {
        encode_record(
            &mut images,
            PageId::new(FILE, block),
            Operation::Image(&[block as u8; PAGE_SIZE]),
        )?;
    }
    let position = writer.append(images).await?.end;

    let read_page = async |client: &Client| {
        let page_id = PageId::new(FILE, fastrand::u32(..PAGE_COUNT));
        check_page(page_id, client.get_page(page_id, position).await?);
        Ok(1)
    };
    let read_batch = async || {
        let first_block = fastrand::u32(..PAGE_COUNT - BATCH_PAGES);
        let page_ids: Vec<_> =
            (0..BATCH_PAGES).map(|index| PageId::new(FILE, first_block + index)).collect();
        let pages = client.get_pages(&page_ids, position).await?;
        page_ids.into_iter().zip(pages).for_each(|(page_id, page)| check_page(page_id, page));
        Ok(BATCH_PAGES)
    };
    measure_step("get_page, 1 in flight", 1, async || read_page(&client).await).await?;
    measure_step("get_page, 64 in flight", 64, async || read_page(&client).await).await?;
    // Many connections with one request each get no batching, as in a real database.
    let clients: Vec<_> =
        (0..16).map(|_| Client::new(client.get_config())).collect::<Result<_, _>>()?;
    let read_with_any_client = async || read_page(&clients[fastrand::usize(..clients.len())]).await;
    measure_step("get_page, 32 over 16 clients", 32, read_with_any_client).await?;
    measure_step("get_pages of 256, for each page", 1, read_batch).await?;

    encode_record(
        &mut record,
        PageId::new(FILE, 0),
        Operation::Write { offset: 0, data: &[0; 100] },
    )?;
    let append = async || writer.append(record.clone()).await.map(|_| 1);
    measure_step("append, 1 in flight", 1, append).await?;
    measure_step("append, 64 in flight", 64, append).await?;
    let page_ids = &Vec::from_iter((0..BATCH_PAGES).map(|block| PageId::new(FILE, block)));
    let write = Operation::Write { offset: 0, data: &[0; 100] };
    let mut records = Vec::new();
    page_ids.iter().try_for_each(|page_id| encode_record(&mut records, *page_id, write))?;
    let append = async || writer.append(records.clone()).await.map(|_| 1);
    measure_step("append to 256 pages", 1, append).await?;
    for (name, page_ids) in
        [("transaction on 1 page", &page_ids[..1]), ("transaction on 256 pages", page_ids)]
    {
        let function = |transaction: Transaction| async move {
            for (page_id, page) in page_ids.iter().zip(transaction.get_pages(page_ids).await?) {
                check_page(*page_id, page);
                transaction.add_record(*page_id, write)?;
            }
            Ok::<_, ClientError>(1)
        };
        measure_step(name, 1, async || Ok(client.run_transaction(function).await?.value)).await?;
    }
    client.close_transaction_writer().await?;
    Ok(writer.close().await?)
}

fn check_page(page_id: PageId, page: Option<Bytes>) {
    assert_eq!(page.map(|page| page[PAGE_SIZE - 1]), Some(page_id.block as u8));
}

/// Runs `concurrency` loops of `operation`, which returns how many items it handled.
async fn measure_step(
    name: &str,
    concurrency: usize,
    operation: impl AsyncFn() -> Result<u32, ClientError>,
) -> Result<(), Box<dyn Error>> {
    let get_cpu_time = || Duration::try_from(clock_gettime(ClockId::ProcessCPUTime));
    let (start_time, start_cpu_time) = (Instant::now(), get_cpu_time()?);
    let run_loop = async |_| {
        let mut item_count = 0;
        while start_time.elapsed() < STEP_DURATION {
            item_count += operation().await?;
        }
        Ok::<_, ClientError>(f64::from(item_count))
    };
    let item_count: f64 = try_join_all((0..concurrency).map(run_loop)).await?.iter().sum();
    let rate = item_count / start_time.elapsed().as_secs_f64();
    let cpu_micros = (get_cpu_time()? - start_cpu_time).as_secs_f64() * 1e6 / item_count;
    println!("{name:32}{rate:9.0} /s {cpu_micros:7.1} us of client CPU");
    Ok(())
}
