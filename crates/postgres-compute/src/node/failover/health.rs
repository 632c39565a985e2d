//! Notices that PostgreSQL hangs or stops under a running agent, and that a node is cut off from the log or
//! from the page servers.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant, SystemTime};

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use surgepage_postgres_preload::message::SERVING_DEADLINE_PATH;
use surgepage_protocol::control::failover::Reachability;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::UnixStream;
use tokio::time::sleep;

use super::member::{Member, Run};
use crate::error::Result;
use crate::node::postmaster::is_postmaster_ready;
use crate::node::{NodeContext, Role};
use crate::symbolic_links::open_without_links;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(50);
/// The library's heartbeats are at most this far apart, unless one waits for a flush.
const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(150);
/// Each probe costs PostgreSQL a process.
const PROBE_INTERVAL: Duration = Duration::from_secs(1);
const SHUTDOWN_CHECK_INTERVAL: Duration = Duration::from_millis(200);
const STORAGE_PROBE_INTERVAL: Duration = Duration::from_millis(250);
/// Each of these probes calls every page server.
const SHARD_PROBE_INTERVAL: Duration = Duration::from_millis(500);
/// A longer silence of the page servers ends their uptime.
const STORAGE_PROBE_TIMEOUT: Duration = Duration::from_secs(1);
/// PostgreSQL answers this before it authenticates, and logs no error if the connection then ends.
const SSL_REQUEST: [u8; 8] = [0, 0, 0, 8, 4, 210, 22, 47];
const STATE_FIELD_INDEX: usize = 0;
const PARENT_FIELD_INDEX: usize = 1;

/// Runs beside a postmaster that listens at `socket_path`.
pub async fn monitor_server(context: Arc<NodeContext>, socket_path: PathBuf) -> Result<()> {
    let has_probe_answer = AtomicBool::new(false);
    // A node at a fixed position may read only the archive.
    let measures_storage = !matches!(context.member.get_run().role, Some(Role::FixedPosition(_)));
    let send_probes = async {
        loop {
            sleep(PROBE_INTERVAL).await;
            while probe_server(&socket_path, &context.data_directory).await.is_err() {
                sleep(SAMPLE_INTERVAL).await;
            }
            has_probe_answer.store(true, Relaxed);
        }
    };
    let client = context.client.with_timeout(STORAGE_PROBE_TIMEOUT);
    let send_storage_probes = async {
        loop {
            if client.probe_page_servers().await {
                context.member.update_run(|run| record_success(&mut run.storage_reachability));
            }
            sleep(STORAGE_PROBE_INTERVAL).await;
        }
    };
    let measures_shards = |run: &Run| context.member.failover.is_some() || run.writer.is_some();
    let send_shard_probes = async {
        loop {
            if measures_shards(&context.member.get_run()) && client.probe_all_shards().await {
                context.member.update_run(|run| record_success(&mut run.shard_reachability));
            }
            sleep(SHARD_PROBE_INTERVAL).await;
        }
    };
    let sample_progress = async {
        let (mut progress_age, mut probe_age) = (Duration::ZERO, Duration::ZERO);
        let (mut last_progress, mut passed_deadline) = (None, None);
        loop {
            let start_time = Instant::now();
            sleep(SAMPLE_INTERVAL).await;
            // A pause of the agent or of the machine is no hang.
            let step = start_time.elapsed().min(2 * SAMPLE_INTERVAL);
            let is_answered = has_probe_answer.swap(false, Relaxed);
            probe_age = if is_answered { Duration::ZERO } else { probe_age + step };
            progress_age += step;
            let progress = (context.heartbeat.borrow().count, context.flusher.get_saved_position());
            // A server that waits for the log, as under pushback, does not hang.
            if last_progress.replace(progress) != Some(progress) || context.flusher.is_flushing() {
                progress_age = Duration::ZERO;
            }
            let hang_duration = (progress_age.saturating_sub(HEARTBEAT_INTERVAL))
                .max(probe_age.saturating_sub(PROBE_INTERVAL));
            context.member.update_run(|run| {
                run.hang_duration = hang_duration;
                run.storage_reachability.silence += step * measures_storage.into();
                run.shard_reachability.silence += step * measures_shards(run).into();
            });
            let run = context.member.get_run();
            if let Some((deadline, postmaster_id)) = run.serving_deadline.zip(run.postmaster_id)
                && deadline <= Instant::now()
                && passed_deadline.replace(deadline) != Some(deadline)
            {
                tracing::warn!("the log does not confirm this primary, so its sessions are closed");
                if let Err(error) = signal_children(postmaster_id, Signal::SIGWINCH) {
                    tracing::warn!(%error, "cannot close the sessions");
                }
            }
        }
    };
    tokio::select! {
        result = send_probes => result,
        result = send_storage_probes, if measures_storage => result,
        result = send_shard_probes => result,
        result = sample_progress => result,
        result = complete_shutdown(&context) => result,
    }
}

fn record_success(Reachability { silence, uptime }: &mut Reachability) {
    let gap = std::mem::take(silence);
    *uptime = if gap <= STORAGE_PROBE_TIMEOUT { *uptime + gap } else { Duration::ZERO };
}

/// Makes a fast shutdown of one that the agent has not requested. A smart shutdown refuses new sessions
/// for as long as one is open, and without its `postmaster.pid` PostgreSQL soon ends as in a crash.
async fn complete_shutdown(context: &NodeContext) -> Result<()> {
    let NodeContext { member, data_directory, .. } = context;
    while !is_postmaster_ready(data_directory) {
        sleep(SAMPLE_INTERVAL).await;
    }
    let cause = loop {
        match fs::read_to_string(data_directory.join("postmaster.pid")) {
            Ok(text) if text.lines().any(|line| line.starts_with("stopping")) => {
                member.update_run(|run| run.is_stopping = true);
                let has_successor = member.find_reply().is_some_and(|reply| reply.has_successor);
                if member.failover.is_some() || (has_successor && member.get_run().writer.is_some())
                {
                    break "PostgreSQL is stopping";
                }
            }
            Err(error) if error.kind() == io::ErrorKind::NotFound => break "postmaster.pid is gone",
            _ => {}
        }
        sleep(SHUTDOWN_CHECK_INTERVAL).await;
    };
    member.update_run(|run| run.is_stopping = true);
    // The postmaster may have ended, and another process may have its id.
    let agent_id = std::process::id().to_string();
    if let Some(id) = member.get_run().postmaster_id
        && read_process_field(id, PARENT_FIELD_INDEX) == Some(agent_id)
    {
        tracing::info!(cause, "requesting a fast shutdown");
        let _ = kill(id, Signal::SIGINT);
    }
    std::future::pending().await
}

/// Succeeds once the postmaster has accepted a connection, and a new process of it has answered. That
/// answer needs no file, but a session must open files for writing.
async fn probe_server(socket_path: &Path, data_directory: &Path) -> io::Result<()> {
    open_without_links(File::options().write(true), &data_directory.join("global/pg_control"))?;
    let mut socket = UnixStream::connect(socket_path).await?;
    socket.write_all(&SSL_REQUEST).await?;
    socket.read_u8().await.map(drop)
}

/// Lets the primary keep its sessions and accept new ones until `deadline`.
pub fn extend_serving_deadline(member: &Member, deadline: Instant) {
    member.update_run(|run| run.serving_deadline = run.serving_deadline.map(|_| deadline));
    let Some(context) = member.get_run().context.upgrade() else { return };
    let path = context.data_directory.join(SERVING_DEADLINE_PATH);
    let time = SystemTime::now() + deadline.saturating_duration_since(Instant::now());
    let file = open_without_links(File::options().append(true).create(true), &path);
    if let Err(error) = file.and_then(|file| file.set_modified(time)) {
        tracing::warn!(%error, path = %path.display(), "cannot write the serving deadline");
    }
}

/// Each of PostgreSQL's processes has a process group of its own.
fn signal_children(parent_id: Pid, signal: Signal) -> io::Result<()> {
    let parent_id = parent_id.to_string();
    for entry in fs::read_dir("/proc")?.flatten() {
        if let Ok(id) = entry.file_name().to_string_lossy().parse().map(Pid::from_raw)
            && read_process_field(id, PARENT_FIELD_INDEX).is_some_and(|id| id == parent_id)
        {
            // The process may have ended.
            let _ = kill(id, signal);
        }
    }
    Ok(())
}

/// Returns whether a signal or a tracer has stopped the process.
pub fn is_process_stopped(id: Pid) -> bool {
    read_process_field(id, STATE_FIELD_INDEX).is_some_and(|state| state.eq_ignore_ascii_case("T"))
}

/// Returns the field at `index` after the process's name in its `stat` file.
fn read_process_field(id: Pid, index: usize) -> Option<String> {
    let text = fs::read_to_string(format!("/proc/{id}/stat")).ok()?;
    text.rsplit_once(") ")?.1.split(' ').nth(index).map(str::to_owned)
}
