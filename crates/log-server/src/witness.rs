//! A file outside the data directory that says that the cluster has a log. Without it, disks that
//! are not mounted cannot be told from those of a new cluster.

use std::io;
use std::path::{Path, PathBuf};
use std::time::Duration;

use surgepage_config::{ClusterConfig, PUBLIC_MODE, write_text};
use surgepage_log::Replica;
use surgepage_protocol::ReplicaId;
use surgepage_protocol::control::log::GetReplicaStatus;
use surgepage_protocol::control::problem::{Impact, Problem};
use tokio::task::JoinSet;
use tokio::time::sleep;

use crate::{LogHandle, LogServerError};

const POLL_INTERVAL: Duration = Duration::from_millis(10);
const PEER_TIMEOUT: Duration = Duration::from_secs(1);
const WRITE_RETRY_DELAY: Duration = Duration::from_secs(60);

const MISSING_LOG_PROBLEM: &str = "log_missing";
const WRITE_PROBLEM: &str = "witness_unwritable";

/// Returns the path of the file by which the replica `id` knows that the cluster has a log.
pub fn get_witness_path(config: &ClusterConfig, id: ReplicaId) -> Option<PathBuf> {
    let name = format!("surgepage-{}-{id}.witness", config.cluster_id);
    Some(config.witness_directory.as_ref()?.join(name))
}

/// Returns the path of the copy of the witness at `path`. It is beside the configuration file, so no
/// replica starts while its mount is missing.
fn get_copy_path(handle: &LogHandle, path: &Path) -> Option<PathBuf> {
    Some(handle.get_config().witness_copy_directory.as_ref()?.join(path.file_name()?))
}

/// Copies the witness at `path`. It blocks. The directory may be read-only, so a failure is only logged.
fn write_copy(handle: &LogHandle, path: &Path) {
    let text = describe_log(handle);
    if let Some(path) = get_copy_path(handle, path)
        && !std::fs::read(&path).is_ok_and(|contents| contents == text.as_bytes())
        && let Err(error) = write_text(&path, &text, PUBLIC_MODE)
    {
        tracing::info!(?path, %error, "the witness has no copy beside the configuration file");
    }
}

fn describe_missing_log(witness_path: &Path) -> String {
    format!(
        "{} shows that this cluster has a log, which this replica lacks. Mount the replicas' \
         disks. If all are lost, run `surgepage restore`, or delete that file on every replica's \
         host and restart, to begin an empty log",
        witness_path.display()
    )
}

/// Checks the log against the witness, and has it written. Call it before the replica's first step.
pub(crate) fn start_witness(handle: &LogHandle) -> Result<(), LogServerError> {
    let Some(path) = get_witness_path(handle.get_config(), handle.get_id()) else { return Ok(()) };
    let contents = match std::fs::read(&path) {
        Ok(contents) => Some(contents),
        Err(error) if error.kind() == io::ErrorKind::NotFound => None,
        Err(error) => Err(io::Error::new(error.kind(), format!("{}: {error}", path.display())))?,
    };
    let is_empty = handle.inspect_replica(|replica| replica.get_log().get_end().index == 0);
    let missing_log_cause = match contents {
        Some(contents) if contents == describe_log(handle).as_bytes() => {
            write_copy(handle, &path);
            return Ok(());
        }
        Some(_) => Some(describe_missing_log(&path)),
        // The absence of a witness that could not have been written proves nothing.
        None if is_empty => check_writable(&path).err().map(|error| {
            format!(
                "this replica cannot tell whether the cluster has a log, because it cannot write \
                 {}: {error}. Mount the replicas' disks, or for a first start, give `log-server \
                 --witness-dir` a writable directory outside the data disk",
                path.display()
            )
        }),
        None => None,
    };
    let missing_log_cause = missing_log_cause.or_else(|| {
        let copy_path = get_copy_path(handle, &path).filter(|path| is_empty && path.exists())?;
        Some(describe_missing_log(&copy_path))
    });
    if let Some(reason) = missing_log_cause.clone()
        && (!is_empty || handle.get_config().log_replicas.len() == 1)
    {
        let path = handle.0.disk.directory.get_path().to_owned();
        return Err(LogServerError::Damaged { path, reason });
    }
    handle.step_replica(|driver| {
        // A first leader needs the vote of every replica.
        driver.is_muted = missing_log_cause.is_some();
        driver.epoch_gate.is_witness_pending = true;
    });
    let handle = handle.clone();
    tokio::spawn(async move {
        if let Some(cause) = missing_log_cause {
            wait_for_peer_log(&handle, &cause).await;
            handle.step_replica(|driver| driver.is_muted = false);
        }
        write_witness(&handle, path).await
    });
    Ok(())
}

fn check_writable(witness_path: &Path) -> io::Result<()> {
    let path = witness_path.with_extension("probe");
    std::fs::write(&path, "\n").and(std::fs::remove_file(&path))
}

fn describe_log(handle: &LogHandle) -> String {
    let first_epoch = handle.inspect_replica(Replica::compute_end_lineage).get_first_epoch();
    format!("first_epoch = {first_epoch}\n")
}

/// Returns once another replica has a log. It reports `cause` while every replica is empty.
async fn wait_for_peer_log(handle: &LogHandle, cause: &str) {
    let problems = &handle.0.disk_problems;
    loop {
        let mut calls = JoinSet::from_iter(handle.0.peer_addresses.keys().map(|&peer| {
            let client = handle.0.client.with_timeout(PEER_TIMEOUT);
            async move { client.call_replica(peer, &GetReplicaStatus {}).await }
        }));
        let mut empty_count = 0;
        while let Some(reply) = calls.join_next().await {
            match reply {
                Ok(Ok(status)) if status.last_index > 0 => {
                    return problems.clear_problem(MISSING_LOG_PROBLEM);
                }
                Ok(Ok(_)) => empty_count += 1,
                _ => {}
            }
        }
        if empty_count == handle.0.peer_addresses.len() {
            problems.set_problem(Problem::new(MISSING_LOG_PROBLEM, Impact::WritesStopped, cause));
        }
        sleep(5 * POLL_INTERVAL).await;
    }
}

/// Writes the witness when the first writer opens, since the log has nothing to lose before that.
async fn write_witness(handle: &LogHandle, path: PathBuf) {
    while handle.inspect_replica(Replica::is_log_unused) {
        sleep(POLL_INTERVAL).await;
    }
    let (node, target) = (handle.clone(), path.clone());
    handle.run_blocking(move |_| write_copy(&node, &target)).await;
    loop {
        let (target, text) = (path.clone(), describe_log(handle));
        let result = handle.run_blocking(move |_| write_text(&target, &text, PUBLIC_MODE)).await;
        handle.step_replica(|driver| {
            driver.epoch_gate.is_witness_pending = false;
            driver.epoch_gate.open_for_epoch(driver.epoch_gate.open_epoch);
        });
        let Err(error) = result else { return handle.0.disk_problems.clear_problem(WRITE_PROBLEM) };
        let cause = format!(
            "cannot write {}, which guards against a start on unmounted disks: {error}; give \
             `log-server --witness-dir` a writable directory outside the data disk",
            path.display()
        );
        handle.0.disk_problems.set_problem(Problem::new(WRITE_PROBLEM, Impact::Degraded, cause));
        sleep(WRITE_RETRY_DELAY).await;
    }
}
