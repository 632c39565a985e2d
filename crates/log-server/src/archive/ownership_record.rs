//! What a replica remembers about its archive, so that a restart in an outage changes nothing.

use std::io;

use serde::{Deserialize, Serialize};
use uuid::Uuid;

use super::ownership::create_own_claimant;
use crate::LogHandle;
use crate::relocation::has_majority_moved;

const RECORD_FILE: &str = "archive.toml";

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub(super) struct OwnershipRecord {
    /// The archive's URL, to which `conflict` applies.
    url: Option<String>,
    /// Whether the directory has served nothing since it was empty.
    pub is_new: bool,
    /// The last archive that the replica has owned.
    pub archive_id: Option<Uuid>,
    /// The replicas' configured addresses at that time.
    pub addresses: Vec<String>,
    /// Whether the last start found that most replicas had left `addresses` at once.
    pub was_relocated: bool,
    /// The directory that the archive or a peer has confirmed as a part of the owner. A start
    /// discards it unless it is this one.
    pub member_directory: Option<String>,
    /// The archive for which a peer has confirmed that directory, until the archive does.
    pub inherited_archive_id: Option<Uuid>,
    /// The id of the last `archive claim` for this cluster.
    pub claim_id: Option<Uuid>,
    /// Why the archive is not this log's.
    pub conflict: Option<String>,
}

impl OwnershipRecord {
    /// Returns whether the directory last owned the archive as part of a cluster elsewhere.
    fn is_relocated(&self, handle: &LogHandle) -> bool {
        let (replicas, moves) =
            (&handle.get_config().log_replicas, handle.0.client.list_moved_replicas());
        // A replica that has stayed must not vouch for peers whose old processes can still form a majority.
        // After `was_relocated`, `moves` can hold the addresses that those peers published themselves.
        let unannounced_moves = replicas.iter().filter(|replica| {
            !self.addresses.contains(&replica.address)
                && (self.was_relocated || moves.iter().all(|moved| moved.id != replica.id))
        });
        has_majority_moved(handle.get_config(), handle.get_id(), &self.addresses)
            || !self.addresses.is_empty() && 2 * unannounced_moves.count() > replicas.len()
    }
}

/// Reads the record, and adapts it to this start's log and configuration. It blocks.
pub(super) fn load_record(handle: &LogHandle) -> OwnershipRecord {
    let url = handle.get_config().archive.as_ref().map(|archive| archive.url.clone());
    let stored_record =
        handle.0.disk.directory.read_metadata(RECORD_FILE).unwrap_or_else(|error| {
            tracing::warn!(%error, "the archive must confirm its owner again");
            let conflict = Some(format!("{error}, and the archive has not confirmed its owner"));
            Some(OwnershipRecord { url: url.clone(), conflict, ..OwnershipRecord::default() })
        });
    handle.0.archive.record.send_replace(stored_record.unwrap_or_default());
    let is_empty = handle.inspect_replica(|replica| replica.get_log().get_end().index == 0);
    let directory = create_own_claimant(handle).ok().map(|own| own.get_directory().to_owned());
    // A full disk must not prevent a start.
    let _ = update_record(handle, |record| {
        record.is_new = (record.is_new || is_empty) && url.is_some();
        // Another URL may lead to the same archive. Only a copy or a refused replica loses its membership.
        let is_relocated = url.is_some() && record.is_relocated(handle);
        let is_outdated =
            record.url != url && (url.is_none() || record.conflict.is_some() || is_relocated);
        if is_outdated || record.member_directory != directory {
            (record.member_directory, record.inherited_archive_id) = (None, None);
        }
        if is_outdated {
            // `url` may be an unmounted path of the same archive, so only its acceptance ends a conflict.
            if let (Some(conflict), Some(url)) = (&mut record.conflict, &url) {
                *conflict = format!(
                    "the previous archive refused this replica, and {url} has not accepted it yet; \
                     make that archive reachable, or run `surgepage archive create` if it is new"
                );
            }
            if !is_relocated {
                record.addresses.clear();
            }
        }
        record.url = url;
        record.was_relocated = record.is_relocated(handle);
    });
    handle.0.archive.record.borrow().clone()
}

/// Applies `change`, and stores the record unless the file has it. It blocks, and logs a failure.
/// Only the start and the archive's thread call it, so the writes are ordered.
pub(super) fn update_record(
    handle: &LogHandle,
    change: impl FnOnce(&mut OwnershipRecord),
) -> io::Result<()> {
    let link = &handle.0.archive;
    let mut record = link.record.borrow().clone();
    change(&mut record);
    if link.record.send_replace(record.clone()) == record && !*link.is_record_unsaved.borrow() {
        return Ok(());
    }
    let result = handle.0.disk.directory.write_metadata(RECORD_FILE, &record);
    link.is_record_unsaved.send_replace(result.is_err());
    result.inspect_err(|error| tracing::error!(%error, "cannot write {RECORD_FILE}"))
}
