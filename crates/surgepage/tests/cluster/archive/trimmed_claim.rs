//! A claim by a log that is trimmed past the end of the archived log.

use surgepage_client::PageId;

use super::ownership::{copy_data_directories, create_twin};
use super::{list_replicas, start_with_history, wait_until_archived};
use crate::harness::{encode_write, wait_until};

#[tokio::test]
#[should_panic(expected = "known issue: a trimmed log claims an archive with other records")]
async fn claim_is_refused_if_the_log_is_trimmed_past_the_archive() {
    let (original, mut history) = start_with_history(50_000).await;
    let mut copy = create_twin(&original);
    copy_data_directories(&original, &copy);
    original.start_and_wait().await;
    let writer = original.connect().open_writer().await.unwrap();
    let batch = encode_write(PageId::new(1, 0), 0, b"original");
    let archived_end = writer.append(batch).await.unwrap().end;
    wait_until_archived(&original.connect(), archived_end).await;
    original.kill_all();

    let url = format!("file://{}", copy.directory.path().join("own-archive").display());
    copy.update_config(|config| config.archive.as_mut().unwrap().url = url).unwrap();
    copy.start_all().unwrap();
    wait_until("the copy has its own archive", async || {
        (copy.run_command(&["archive", "create"]).exit_code == Some(0)).then_some(())
    })
    .await;
    copy.start_and_wait().await;
    let client = copy.connect();
    history.append_records(&client.open_writer().await.unwrap(), 70 << 20).await;
    wait_until("every replica has trimmed its log", async || {
        let replicas = list_replicas(&client).await.into_iter();
        (replicas.filter(|replica| replica.trimmed > archived_end).count() == 3).then_some(())
    })
    .await;

    copy.kill_all();
    copy.update_config(|config| config.archive.clone_from(&original.get_config().archive)).unwrap();
    copy.start_all().unwrap();
    // The option does not apply to archived log. The command also fails until a leader is elected.
    let output =
        wait_until("the claim succeeds, or is refused for the archive's log", async || {
            let output = copy.run_command(&[
                "archive",
                "claim",
                "--old-replicas-are-stopped",
                "--accept-loss-after=0",
            ]);
            let is_refused = output.stderr.contains("the archive's log");
            (output.exit_code == Some(0) || is_refused).then_some(output)
        })
        .await;
    assert_eq!(
        output.exit_code,
        Some(1),
        "known issue: a trimmed log claims an archive with other records"
    );
}
