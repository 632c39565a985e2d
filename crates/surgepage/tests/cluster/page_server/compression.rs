//! Page servers with `compress_images`.

use super::*;

#[tokio::test]
async fn compressed_images_take_less_disk_and_survive_a_crash() {
    const PAGE_COUNT: u32 = 4000;
    let mut scenario = Scenario::start_with(2, SHORT_HISTORY, |config| {
        (config.compress_images, config.policy) = (true, "eager".to_owned());
    })
    .await;
    let records = (0..PAGE_COUNT)
        .flat_map(|block| encode_write(PageId::new(2, block), 0, &block.to_le_bytes()));
    scenario.append_batch(&Vec::from_iter(records)).await;
    let end = scenario.history.end;
    let status =
        scenario.wait_for_status("the log is applied", |status| status.applied == end).await;
    let raw_bytes = u64::from(PAGE_COUNT) * PAGE_SIZE as u64;
    assert!(status.disk_written_bytes < raw_bytes / 4, "{status:?}");
    scenario.append_leased_records(2 * MAX_APPLY_LAG_BYTES).await;
    scenario.assert_server_is_complete().await;
    for block in (0..PAGE_COUNT).step_by(37) {
        let page = scenario.client.get_page(PageId::new(2, block), scenario.history.end).await;
        assert!(page.unwrap().expect("the page is written").starts_with(&block.to_le_bytes()));
    }
}
