//! Archives that hang or refuse writes.

use std::fs;
use std::process::Command;

use surgepage_client::Client;

use super::{
    PAGE_SERVERS, assert_restore_matches, start_with_history, wait_for_problem, wait_until_archived,
};
use crate::harness::wait_until;

async fn wait_until_problems_end(client: &Client) {
    let has_no_problem = async || client.get_cluster_status().await.problems.is_empty();
    wait_until("no node reports a problem", async || has_no_problem().await.then_some(())).await
}

#[tokio::test]
async fn blocked_directory_is_reported_and_stops_no_node() {
    let (cluster, mut history) = start_with_history(50_000).await;
    // Opening a FIFO blocks the calling thread, as a hard NFS mount does.
    let [identity_path, saved_path, fifo_path] =
        ["archive/identity", "identity", "fifo"].map(|name| cluster.directory.path().join(name));
    fs::copy(&identity_path, &saved_path).unwrap();
    assert!(Command::new("mkfifo").arg(&fifo_path).status().unwrap().success());
    fs::rename(&fifo_path, &identity_path).unwrap();

    let client = cluster.connect();
    history.append_records(&client.open_writer().await.unwrap(), 20 << 20).await;
    for kind in ["archive_failing", "archive_stalled"] {
        assert!(wait_for_problem(&client, kind).await.contains("has not answered"));
    }
    cluster.stop(PAGE_SERVERS[0]).await.unwrap();
    cluster.stop(cluster.list_nodes()[0]).await.unwrap();
    history.assert_pages_match(&cluster.connect(), history.end).await;

    let fifo = fs::File::options().write(true).open(&identity_path).unwrap();
    fs::rename(&saved_path, &identity_path).unwrap();
    drop(fifo);
    cluster.start_and_wait().await;
    wait_until_archived(&client, history.end).await;
    wait_until_problems_end(&client).await;
}

#[tokio::test]
async fn uploads_and_snapshots_resume_when_the_archive_accepts_writes_again() {
    let (cluster, mut history) = start_with_history(50_000).await;
    // As on a full store, every write fails, while reads and deletions succeed.
    let staging_path = cluster.directory.path().join("archive/staging");
    wait_until("no write is in progress", async || {
        fs::remove_dir(&staging_path).and_then(|()| fs::write(&staging_path, [])).ok()
    })
    .await;
    let client = cluster.connect();
    let writer = client.open_writer().await.unwrap();
    history.append_records(&writer, 20 << 20).await;
    for kind in ["archive_failing", "snapshot_failing"] {
        assert!(wait_for_problem(&client, kind).await.contains("Not a directory"));
    }

    fs::remove_file(&staging_path).unwrap();
    history.append_records(&writer, 1 << 20).await;
    wait_until_archived(&client, history.end).await;
    wait_until_problems_end(&client).await;
    assert!(cluster.directory.path().join("archive/manifests").exists());
    assert_restore_matches(&cluster, &history).await;
}
