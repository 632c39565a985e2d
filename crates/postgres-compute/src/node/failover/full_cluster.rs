//! Tells the library whether a page server is nearly full, so that it extends no table.

use std::fs::{self, File};

use surgepage_postgres_preload::settings::FULL_CLUSTER_PATH;
use surgepage_protocol::control::progress::FullWorker;

use super::Member;
use crate::symbolic_links::open_without_links;

/// Takes the leader's latest reply to a primary.
pub(super) fn publish_full_worker(member: &Member, full_worker: Option<FullWorker>) {
    let Some(context) = member.get_run().context.upgrade() else { return };
    let path = context.data_directory.join(FULL_CLUSTER_PATH);
    let result = match (full_worker, path.exists()) {
        (Some(FullWorker { worker, resource }), false) => {
            tracing::warn!(%worker, %resource, "a page server is nearly full, so tables cannot grow");
            open_without_links(File::options().append(true).create(true), &path).map(drop)
        }
        (None, true) => {
            tracing::info!("the page servers have space again");
            fs::remove_file(&path)
        }
        _ => Ok(()),
    };
    if let Err(error) = result {
        tracing::warn!(%error, path = %path.display(), "cannot tell PostgreSQL whether tables may grow");
    }
}
