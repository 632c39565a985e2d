//! Segments of a replaced log that arrive after its forced recovery.

use std::time::SystemTime;

use surgepage_archive::{Archive, SegmentBuilder, SegmentStamp};
use surgepage_format::PageId;

use super::{PAGE_SERVERS, assert_restore_matches, start_with_history, wait_until_archived};
use crate::harness::{encode_write, wait_until};

#[tokio::test]
async fn late_segments_of_a_replaced_log_stop_no_upload_rebuild_or_restore() {
    let (cluster, mut history) = start_with_history(50_000).await;
    let (fork, archive) = (history.end, Archive::open(cluster.get_config()).await.unwrap());
    let last_segment = archive.list_segments_before(fork).await.unwrap().pop().unwrap();
    let origin = last_segment.stamp.expect("a new cluster names origins").origin;
    cluster.list_nodes()[..2].iter().for_each(|node| cluster.wipe(*node).unwrap());
    cluster.start_all().unwrap();
    let arguments = ["log", "force-recover", "--accept-loss-after", &fork.to_string()];
    wait_until("the recovery succeeds", async || {
        (cluster.run_command(&arguments).exit_code == Some(0)).then_some(())
    })
    .await;
    wait_until("the new epoch owns the archive", async || {
        archive.read_lineage().await.unwrap().has_ended_epoch(origin.epoch).then_some(())
    })
    .await;

    // One ends inside the new log, and one past its end. A replica of 0.2.0 writes no stamp.
    let stamp = SegmentStamp { origin, time: SystemTime::now() };
    for (batch_count, stamp) in [(1, Some(stamp)), (100, Some(stamp)), (2, None)] {
        let mut segment = SegmentBuilder::new(fork);
        let batch = encode_write(PageId::new(1, 0), 0, &[9; 4000]);
        (0..batch_count).for_each(|_| segment.push_batch(&batch));
        segment.stamp = stamp;
        archive.replace_segment(segment).await.unwrap();
    }
    cluster.kill_all();
    cluster.start_and_wait().await;
    let client = cluster.connect();
    history.append_records(&client.open_writer().await.unwrap(), 50_000).await;
    wait_until_archived(&client, history.end).await;
    PAGE_SERVERS.iter().for_each(|node| cluster.wipe(*node).unwrap());
    cluster.start_and_wait().await;
    history.assert_pages_match(&client, history.end).await;
    assert_restore_matches(&cluster, &history).await;
}
