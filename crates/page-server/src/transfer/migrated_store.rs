//! Keeps clients and shard copies from a store of release 0.1.0 until its pages are confirmed.
//!
//! Such a store names neither its cluster nor its log, so only its pages can show that it is
//! foreign. Marker files beside the store keep the state of the comparison across restarts.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures_util::future::try_join_all;
use surgepage_disk::sync_directory;
use surgepage_protocol::WorkerId;
use surgepage_protocol::control::page_server::UNVERIFIED_PROBLEM;
use surgepage_protocol::control::problem::{Impact, Problem};
use tokio::time::sleep;

use super::store_comparison::compare_store;
use crate::ServerError;
use crate::layout::get_store_path;
use crate::server::Server;

const UNVERIFIED_EXTENSION: &str = "unverified";
const MISMATCH_EXTENSION: &str = "mismatch";

const MARKER_POLL_INTERVAL: Duration = Duration::from_secs(1);

/// How long a server that has found a difference still answers its peers' comparisons.
const EXIT_DELAY: Duration = Duration::from_secs(10);

/// Requires a comparison for the store at `store_path`. It blocks.
pub(crate) fn mark_store_unverified(store_path: &Path) -> io::Result<()> {
    File::create(store_path.with_extension(UNVERIFIED_EXTENSION))?;
    sync_directory(&store_path.join(".."))
}

fn get_marker_path(server: &Server, worker: WorkerId, extension: &str) -> PathBuf {
    get_store_path(server.directory.get_path(), worker.index).with_extension(extension)
}

/// Fails if a comparison has found a difference that the operator has not resolved.
pub(crate) fn check_mismatch_markers(server: &Server) -> Result<(), ServerError> {
    for worker in &server.workers {
        let path = get_marker_path(server, worker.id, MISMATCH_EXTENSION);
        if fs::exists(&path)? {
            return Err(io::Error::other(format!(
                "the store of {}, from release 0.1.0, differs from another copy, the archive or \
                 the log, so one of them belongs to another log or lacks pages. Move that one's \
                 directory aside. If this store is the right one, delete {}",
                worker.id,
                path.display()
            ))
            .into());
        }
    }
    Ok(())
}

/// Compares each unverified store, and then sets `are_stores_confirmed`.
pub(crate) async fn verify_migrated_stores(server: &Arc<Server>) -> Result<(), ServerError> {
    let comparisons = server.workers.iter().map(|worker| verify_store(server, worker.id));
    let result = try_join_all(comparisons).await;
    server.are_stores_confirmed.store(result.is_ok(), Relaxed);
    if result.is_ok() {
        server.problems.clear_problem(UNVERIFIED_PROBLEM);
    } else {
        // The other copy may be unverified too, and needs this one to find the difference.
        sleep(EXIT_DELAY).await;
    }
    result.map(drop)
}

async fn verify_store(server: &Arc<Server>, worker: WorkerId) -> Result<(), ServerError> {
    let path = get_marker_path(server, worker, UNVERIFIED_EXTENSION);
    if !fs::exists(&path)? {
        return Ok(());
    }
    let cause = format!(
        "taking no clients until another copy, the archive or the log has confirmed the store of \
         {worker}, from release 0.1.0; delete {} to skip that",
        path.display()
    );
    tracing::warn!("{cause}");
    server.problems.set_problem(Problem::new(UNVERIFIED_PROBLEM, Impact::NodeUnavailable, cause));
    let wait_for_removal = async {
        while fs::exists(&path)? {
            sleep(MARKER_POLL_INTERVAL).await;
        }
        Ok(())
    };
    let is_confirmed = tokio::select! {
        is_confirmed = compare_store(server, worker) => is_confirmed,
        result = wait_for_removal => return result,
    };
    if is_confirmed {
        if fs::exists(&path)? {
            fs::remove_file(&path)?;
        }
        return Ok(());
    }
    fs::rename(&path, path.with_extension(MISMATCH_EXTENSION))?;
    sync_directory(server.directory.get_path())?;
    check_mismatch_markers(server)
}
