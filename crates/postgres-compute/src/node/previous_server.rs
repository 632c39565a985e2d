//! Clears the socket of the PostgreSQL that ran in the node's directory before.
//!
//! A server outlives its killed agent for a moment. Its lock file can also name a process id that
//! another process has got since, which PostgreSQL takes for a running server.

use std::fs;
use std::time::{Duration, Instant};

use super::directory::NodeDirectory;
use crate::error::{Result, WithPath};

/// PostgreSQL kills its slow children after 5 s.
const EXIT_TIMEOUT: Duration = Duration::from_secs(30);
const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// Waits until the server of each socket has exited, and removes the lock files that remain.
pub async fn release_sockets(directory: &NodeDirectory) -> Result<()> {
    let start_time = Instant::now();
    for entry in directory.path.read_dir().with_path(&directory.path)? {
        let path = entry.with_path(&directory.path)?.path();
        let name = path.file_name().unwrap_or_default().to_string_lossy();
        if !(name.starts_with(".s.PGSQL.") && name.ends_with(".lock")) {
            continue;
        }
        let text = fs::read_to_string(&path).unwrap_or_default();
        let process_id: u32 = text.lines().next().and_then(|id| id.parse().ok()).unwrap_or(0);
        let is_running = || {
            let working_directory = fs::read_link(format!("/proc/{process_id}/cwd"));
            working_directory.is_ok_and(|path| path.parent() == Some(&directory.path))
        };
        while is_running() && start_time.elapsed() < EXIT_TIMEOUT {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        // A server that is stuck would remove the new socket when it exits, so it keeps its lock.
        if !is_running() && path.exists() {
            fs::remove_file(&path).with_path(&path)?;
        }
    }
    Ok(())
}
