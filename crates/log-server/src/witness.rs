//! A file outside the data directory that says that the cluster has a log. Without it, disks that
//! are not mounted cannot be told from those of a new cluster.

use std::io;
use std::path::{Path, PathBuf};
use std::time::Duration;

use surgepage_config::{ClusterConfig, PUBLIC_MODE, write_text};
use surgepage_log::{LogCreation, Replica};
use surgepage_protocol::ReplicaId;
use surgepage_protocol::control::log::GetReplicaStatus;
use surgepage_protocol::control::problem::{Impact, Problem};
use tokio::task::JoinSet;
use tokio::time::sleep;

use crate::handle::query_peer;
use crate::{LogHandle, LogServerError};

const POLL_INTERVAL: Duration = Duration::from_millis(10);
const WRITE_RETRY_DELAY: Duration = Duration::from_secs(60);

const MISSING_LOG_PROBLEM: &str = "log_missing";
const UNCREATED_LOG_PROBLEM: &str = "log_not_created";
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

fn add_path_to_error(path: &Path, error: io::Error) -> io::Error {
    io::Error::new(error.kind(), format!("{}: {error}", path.display()))
}

fn read_witness(path: &Path) -> io::Result<Option<Vec<u8>>> {
    match std::fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some).map_err(|error| add_path_to_error(path, error)),
    }
}

/// Writes the witness at `path` and its copy, where they differ from the log. It blocks.
fn write_witnesses(handle: &LogHandle, path: &Path) -> io::Result<()> {
    let text = describe_log(handle);
    let write_file = |path: &Path| match read_witness(path)? {
        Some(contents) if contents == text.as_bytes() => Ok(()),
        _ => write_text(path, &text, PUBLIC_MODE).map_err(|error| add_path_to_error(path, error)),
    };
    let copy_result = get_copy_path(handle, path).map_or(Ok(()), |path| write_file(&path));
    write_file(path)?;
    // Without that copy, a read-only directory lets no log begin by itself.
    copy_result.or_else(|error| match error.kind() {
        io::ErrorKind::PermissionDenied | io::ErrorKind::ReadOnlyFilesystem => Ok(()),
        _ => Err(error),
    })
}

fn describe_missing_log(witness_path: &Path) -> String {
    format!(
        "{} shows that this cluster has a log, which this replica lacks. Mount the replicas' \
         disks. If all are lost, run `surgepage restore`, or delete that file on every replica's \
         host and restart, to begin an empty log",
        witness_path.display()
    )
}

/// Returns what the witness at `path` allows an empty replica, and the problem if it allows no log.
fn inspect_witness(path: &Path) -> io::Result<(LogCreation, Option<Problem>)> {
    let create_problem = |kind, cause| Some(Problem::new(kind, Impact::WritesStopped, cause));
    if read_witness(path)?.is_some() {
        let problem = create_problem(MISSING_LOG_PROBLEM, describe_missing_log(path));
        return Ok((LogCreation::Refused, problem));
    }
    let Err(error) = check_writable(path) else { return Ok((LogCreation::Allowed, None)) };
    let cause = format!(
        "every log replica is empty, and this one cannot tell whether the cluster has a log, because \
         it cannot write {}: {error}. For a first start, run `surgepage log create`. Otherwise \
         mount the replicas' disks",
        path.display()
    );
    Ok((LogCreation::NeedsOperator, create_problem(UNCREATED_LOG_PROBLEM, cause)))
}

/// Checks the log against the witnesses, and has them written. Call it before the replica's first step.
pub(crate) fn start_witness(handle: &LogHandle) -> Result<(), LogServerError> {
    let Some(path) = get_witness_path(handle.get_config(), handle.get_id()) else { return Ok(()) };
    let build_refusal = |reason| {
        Err(LogServerError::Damaged { path: handle.0.disk.directory.get_path().to_owned(), reason })
    };
    if handle.inspect_replica(is_log_empty) {
        let mut findings = vec![inspect_witness(&path)?];
        findings
            .extend(get_copy_path(handle, &path).map(|path| inspect_witness(&path)).transpose()?);
        if let Some((creation, Some(problem))) = findings.into_iter().max_by_key(|entry| entry.0) {
            if creation == LogCreation::Refused && handle.0.peer_ids.is_empty() {
                return build_refusal(problem.cause);
            }
            handle.step_replica(|driver| driver.replica.set_log_creation(creation));
            tokio::spawn(report_missing_log(handle.clone(), problem));
        }
    } else if let Some(text) = read_witness(&path)? {
        if text != describe_log(handle).as_bytes() {
            return build_refusal(describe_missing_log(&path));
        }
        // The disk may be a copy from before the first writer, which must create no second archive.
        handle.step_replica(|driver| driver.replica.set_log_creation(LogCreation::Refused));
    }
    handle.step_replica(|driver| driver.replica.set_witness_pending(true));
    tokio::spawn(maintain_witnesses(handle.clone(), path));
    Ok(())
}

fn is_log_empty(replica: &Replica) -> bool {
    replica.get_log().get_end().index == 0
}

fn check_writable(witness_path: &Path) -> io::Result<()> {
    let path = witness_path.with_extension("probe");
    std::fs::write(&path, "\n").and(std::fs::remove_file(&path))
}

fn describe_log(handle: &LogHandle) -> String {
    let first_epoch = handle.inspect_replica(Replica::compute_end_lineage).get_first_epoch();
    format!("first_epoch = {first_epoch}\n")
}

/// Reports `problem` while every replica is empty, and this one may begin no log.
async fn report_missing_log(handle: LogHandle, problem: Problem) {
    let problems = &handle.0.disk_problems;
    while handle.inspect_replica(|replica| {
        is_log_empty(replica) && replica.get_log_creation() != LogCreation::Allowed
    }) {
        let calls = JoinSet::from_iter(handle.0.peer_ids.iter().map(|&peer| {
            let handle = handle.clone();
            async move { query_peer(&handle, peer, &GetReplicaStatus {}).await }
        }));
        let statuses = Vec::from_iter(calls.join_all().await.into_iter().flatten());
        if statuses.iter().any(|status| status.last_index > 0) {
            break;
        }
        if statuses.len() == handle.0.peer_ids.len() {
            problems.set_problem(problem.clone());
        }
        sleep(5 * POLL_INTERVAL).await;
    }
    problems.clear_problem(&problem.kind);
}

/// Writes the witnesses when the first writer opens, since the log has nothing to lose before that.
async fn maintain_witnesses(handle: LogHandle, path: PathBuf) {
    while handle.inspect_replica(Replica::is_log_unused) {
        sleep(POLL_INTERVAL).await;
    }
    loop {
        let (node, path) = (handle.clone(), path.clone());
        let result = handle.run_blocking(move |_| write_witnesses(&node, &path)).await;
        handle.step_replica(|driver| driver.replica.set_witness_pending(false));
        let Err(error) = result else { return handle.0.disk_problems.clear_problem(WRITE_PROBLEM) };
        let cause = format!(
            "cannot write the witness, which guards against a start on unmounted disks: {error}; \
             give `log-server --witness-dir` a writable directory outside the data disk"
        );
        handle.0.disk_problems.set_problem(Problem::new(WRITE_PROBLEM, Impact::Degraded, cause));
        sleep(WRITE_RETRY_DELAY).await;
    }
}
