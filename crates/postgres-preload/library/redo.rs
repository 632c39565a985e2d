//! Skips the redo of records whose pages are not in shared buffers.
//!
//! Invariant: a page that enters the buffer table is fetched at the read position, and every later
//! record for it goes through PostgreSQL's redo. A record is skipped, and the read position moved
//! past it, only while the buffer mapping locks of all its pages are held and none of them is
//! present. Otherwise PostgreSQL replays the whole record on pages from before it, so queries see
//! its changes in the same order as on a stock standby.
//!
//! Until the node has caught up there are no queries, and every page is skipped. Starting a node
//! therefore needs no page history.

use std::ffi::c_int;
use std::slice;
use std::sync::OnceLock;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;

use crate::cache::invalidate_replayed_pages;
use crate::conflict::find_snapshot_conflict;
use crate::missing_database::{
    is_database_missing, mark_database_missing, remove_abandoned_copies,
};
use crate::postgres::{
    self, BUILTIN_RESOURCE_MANAGER_COUNT, BufferTag, DecodedBlock, INIT_FORK, Locator, LockMode,
    MAIN_FORK, Opaque, PaddedLock, RedoFunction, VISIBILITY_MAP_FORK, WalReader,
};
use crate::replay_delay::{check_capacity_settings, register_startup_process};
use crate::shared::{get_catch_up_end, get_shared_state};
use crate::skipped_runs::{forget_fork_lengths, skip_following_records};
use crate::visibility_map::{clears_map_bits, get_map_tag};
use crate::{full_page_writes, subtransactions, takeover_repair};

// Record types, as the resource manager's id and the high bits of `xl_info`.
const SHUTDOWN_CHECKPOINT: (u8, u8) = (0, 0x00);
const XLOG_SWITCH: (u8, u8) = (0, 0x40);
const PARAMETER_CHANGE: (u8, u8) = (0, 0x60);
/// A commit without `xinfo`, which therefore drops no file.
const PLAIN_COMMIT: (u8, u8) = (1, 0x00);
const SMGR_TRUNCATE: (u8, u8) = (2, 0x20);
const DATABASE_FILE_COPY: (u8, u8) = (4, 0x00);
const TABLESPACE_CREATE: (u8, u8) = (5, 0x00);
const RELATION_MAP_UPDATE: (u8, u8) = (7, 0x00);
const STANDBY_LOCK: (u8, u8) = (8, 0x00);
const RUNNING_TRANSACTIONS: (u8, u8) = (8, 0x10);
pub const HEAP_INPLACE: (u8, u8) = (10, 0x70);
const XLR_CHECK_CONSISTENCY: u8 = 0x02;
const INVALID_PROC_NUMBER: c_int = -1;

unsafe extern "C" {
    fn TablespaceCreateDbspace(tablespace: u32, database: u32, is_redo: bool);
}

static STOCK_REDO: OnceLock<[RedoFunction; BUILTIN_RESOURCE_MANAGER_COUNT]> = OnceLock::new();

pub fn install_redo_hook() {
    let replace_redo = |index: usize| {
        // SAFETY: the table is writable, and the postmaster has one thread and no children yet.
        unsafe { (&raw mut postgres::RmgrTable[index].redo).replace(redo_record) }
    };
    STOCK_REDO.get_or_init(|| std::array::from_fn(replace_redo));
}

/// Makes a promotion end like crash recovery, on the same timeline. The log has one fenced writer,
/// so its history never forks. Runs in the startup process when that sees the promotion request.
pub fn keep_timeline() {
    // SAFETY: the variable is private to this single-threaded process.
    unsafe { postgres::ArchiveRecoveryRequested = false };
}

/// Runs before `directory` is listed. The startup process lists `base` once before redo, and once
/// after it, to reset unlogged relations.
pub fn handle_end_of_redo(directory: &str) {
    static HAS_ENDED: AtomicBool = AtomicBool::new(false);
    if cfg!(feature = "test-hooks") && directory == "base" && postgres::is_startup_process() {
        crate::server_state::pause_for_test();
    }
    if directory == "base"
        && postgres::is_startup_process()
        && postgres::GetXLogReplayRecPtr(None) != 0
        && !HAS_ENDED.swap(true, SeqCst)
    {
        subtransactions::end_all_transactions();
        takeover_repair::repair_pages();
    }
}

unsafe extern "C" fn redo_record(reader: *mut WalReader) {
    register_startup_process();
    // SAFETY: the startup process passes its reader. A record without pages of this resource manager
    // can be a segment switch or the end of a backup.
    unsafe {
        let record = (*reader).record;
        let (manager, names_pages) = ((*record).resource_manager, (*record).max_block_id >= 0);
        if !names_pages && (manager, (*record).info & 0xf0) != PLAIN_COMMIT {
            forget_fork_lengths();
        }
        replay_or_skip_record(reader);
        if names_pages || manager != XLOG_SWITCH.0 {
            skip_following_records(reader);
        }
    }
}

/// # Safety
/// `reader` must be the argument of a redo function.
pub unsafe fn replay_or_skip_record(reader: *mut WalReader) {
    // SAFETY: the startup process passes its reader, whose decoded record is private to it and has
    // `max_block_id + 1` blocks.
    let (record, end, kind, blocks) = unsafe {
        let record = (*reader).record;
        // The check would compare the record's images with pages that were not replayed.
        (*record).info &= !XLR_CHECK_CONSISTENCY;
        let block_count = ((*record).max_block_id + 1) as usize;
        let blocks: &[DecodedBlock] =
            slice::from_raw_parts((&raw const (*record).blocks).cast(), block_count);
        (record, (*reader).record_end, ((*record).resource_manager, (*record).info & 0xf0), blocks)
    };
    let tags = blocks.iter().filter(|block| block.is_in_use).map(|block| &block.tag);
    let is_catching_up = Some(end) <= get_catch_up_end();
    let list_changed_pages = |clears_map: bool| {
        let map_tags = tags.clone().filter(move |_| clears_map).filter_map(|&tag| get_map_tag(tag));
        tags.clone().copied().chain(map_tags)
    };
    let mut clears_map = false;
    // No record mixes these forks with the local ones.
    if let Some(first_tag) = tags.clone().next()
        && is_remote_fork(first_tag.fork)
    {
        tags.clone().for_each(extend_fork);
        if is_catching_up {
            return;
        }
        // SAFETY: the main data has the stated length.
        let data: &[u8] = unsafe {
            match (*record).main_data_bytes {
                0 => &[],
                length => slice::from_raw_parts((*record).main_data, length as usize),
            }
        };
        if let Some((horizon, is_catalog)) = find_snapshot_conflict(kind, data) {
            let locator = first_tag.locator;
            // SAFETY: the startup process holds no lock.
            unsafe { postgres::ResolveRecoveryConflictWithSnapshot(horizon, is_catalog, locator) };
        }
        clears_map = clears_map_bits(kind, data);
        let tags = list_changed_pages(clears_map);
        // An in-place update also carries cache invalidations.
        if (kind != HEAP_INPLACE || is_database_missing(first_tag.locator))
            && (try_skip_record(tags.clone(), end)
                || (evict_to_avoid_fetch(blocks, tags.clone()) && try_skip_record(tags, end)))
        {
            return;
        }
        if clears_map {
            get_shared_state().map_read_position.store(end, SeqCst);
        }
    }
    // SAFETY: the stock function gets the reader that it expects. A truncation's data is a block
    // number and a locator.
    unsafe {
        if adapt_record(kind, (*record).transaction_id, (*record).main_data) {
            STOCK_REDO.get().expect("the hook is installed")[usize::from(kind.0)](reader);
        }
        if kind.0 == XLOG_SWITCH.0 {
            full_page_writes::record_redo(kind, (*record).main_data, end);
        }
        if kind == SMGR_TRUNCATE && is_catching_up {
            drop_visibility_map_buffers((*record).main_data.add(4).cast::<Locator>().read());
        }
    }
    // The end of recovery copies init forks from their files, but 18.0 does not write a sequence's.
    for buffer in tags.clone().filter(|tag| tag.fork == INIT_FORK).filter_map(find_buffer) {
        evict_buffer(buffer);
    }
    // A switch ends at the end of its segment, and that padding may never be saved.
    if kind != XLOG_SWITCH {
        get_shared_state().read_position.fetch_max(end, SeqCst);
    }
    invalidate_replayed_pages(list_changed_pages(clears_map));
}

/// Edits a record before PostgreSQL's redo, and returns whether that should run.
///
/// # Safety
/// `main_data` must be the writable main data of a record of `kind`.
unsafe fn adapt_record(kind: (u8, u8), xid: u32, main_data: *mut u8) -> bool {
    // SAFETY: guaranteed by the caller. The variables are private to this process.
    unsafe {
        // At a fixed position no open transaction ever ends, so it counts as aborted: it holds no
        // lock, and no snapshot needs to know its subtransactions.
        let is_fixed = || postgres::ArchiveRecoveryRequested && *postgres::PrimaryConnInfo == 0;
        match kind {
            STANDBY_LOCK => return !is_fixed(),
            RUNNING_TRANSACTIONS => {
                subtransactions::include_completed_transactions(main_data);
                if !is_fixed() {
                    return !subtransactions::apply_running_transactions(main_data);
                }
                // The flag `subxid_overflow`.
                *main_data.add(8) = 0;
            }
            // The location belongs to the server that wrote the WAL. An empty one is in place.
            TABLESPACE_CREATE => *main_data.add(4) = 0,
            // The snapshot can follow the drop of this database, which removes the directory again.
            RELATION_MAP_UPDATE => {
                let [database, tablespace] = main_data.cast::<[u32; 2]>().read();
                TablespaceCreateDbspace(tablespace, database, true);
            }
            PARAMETER_CHANGE => check_capacity_settings(&*main_data.cast()),
            SMGR_TRUNCATE => {
                const TRUNCATES_MAIN_FORK: u32 = 0x1;
                let [block_count, .., forks] = main_data.cast::<[u32; 5]>().read();
                let locator = main_data.add(4).cast::<Locator>().read();
                if is_database_missing(locator) {
                    return false;
                }
                // The primary's file can end with pages that no record names. Before 18.2, redo
                // caches `block_count` as the length of a shorter file, which then never grows.
                if forks & TRUNCATES_MAIN_FORK != 0 && block_count > 0 {
                    extend_fork(&BufferTag { locator, fork: MAIN_FORK, block: block_count - 1 });
                }
            }
            DATABASE_FILE_COPY => {
                let [database, tablespace] = main_data.cast::<[u32; 2]>().read();
                mark_database_missing(database, tablespace, xid);
                return false;
            }
            SHUTDOWN_CHECKPOINT => {
                remove_abandoned_copies();
                subtransactions::end_all_transactions();
            }
            _ => subtransactions::record_transaction_end(kind, xid, main_data),
        }
    }
    true
}

/// Returns whether the pages of `fork` come from page servers.
pub fn is_remote_fork(fork: c_int) -> bool {
    [MAIN_FORK, VISIBILITY_MAP_FORK].contains(&fork)
}

/// Returns a handle that is valid until the redo of the next record.
pub fn open_relation(locator: Locator) -> Opaque {
    // SAFETY: the call takes no pointer.
    unsafe { postgres::smgropen(locator, INVALID_PROC_NUMBER) }
}

/// Creates and extends the local file as the redo of a record for `tag` would.
pub fn extend_fork(tag: &BufferTag) {
    // SAFETY: these are the calls that redo makes, and only the startup process extends files.
    unsafe {
        let relation = open_relation(tag.locator);
        postgres::smgrcreate(relation, tag.fork, true);
        let block_count = postgres::smgrnblocks(relation, tag.fork);
        if tag.block >= block_count {
            let added_count = (tag.block - block_count + 1) as c_int;
            postgres::smgrzeroextend(relation, tag.fork, block_count, added_count, true);
        }
    }
}

/// Moves the read position to `end` if none of `tags` is in shared buffers.
fn try_skip_record(tags: impl Iterator<Item = BufferTag> + Clone, end: u64) -> bool {
    let partition_set = tags.clone().fold(0_u128, |set, tag| {
        set | 1 << (postgres::BufTableHashCode(&tag) % postgres::BUFFER_PARTITION_COUNT)
    });
    // SAFETY: each index is that of a buffer mapping lock. They are taken in ascending order, as
    // PostgreSQL requires, and are held during the lookups.
    unsafe {
        let locks =
            std::iter::successors(Some(partition_set), |set| Some(set & set.wrapping_sub(1)))
                .take_while(|&set| set != 0)
                .map(|set| get_mapping_lock(set.trailing_zeros()));
        for lock in locks.clone() {
            postgres::LWLockAcquire(lock, LockMode::Shared);
        }
        let is_absent = tags
            .clone()
            .all(|tag| postgres::BufTableLookup(&tag, postgres::BufTableHashCode(&tag)) < 0);
        if is_absent {
            get_shared_state().read_position.store(end, SeqCst);
            invalidate_replayed_pages(tags);
        }
        locks.for_each(|lock| postgres::LWLockRelease(lock));
        is_absent
    }
}

/// Evicts the present ones of `tags` if redo would have to fetch one of `blocks`, and returns whether
/// it evicted them all. Replay is serial, whereas queries fetch in parallel and only what they need.
fn evict_to_avoid_fetch(
    blocks: &[DecodedBlock],
    tags: impl Iterator<Item = BufferTag> + Clone,
) -> bool {
    const BKPBLOCK_WILL_INIT: u8 = 0x40;
    let needs_fetch = |block: &DecodedBlock| {
        block.flags & BKPBLOCK_WILL_INIT == 0
            && !block.applies_image
            && find_buffer(&block.tag).is_none()
    };
    tags.clone().count() > 1
        && blocks.iter().filter(|block| block.is_in_use).any(needs_fetch)
        && tags.filter_map(|tag| find_buffer(&tag)).all(evict_buffer)
}

/// Writes and evicts the shared `buffer` unless it is pinned, and returns whether it did.
fn evict_buffer(buffer: c_int) -> bool {
    // SAFETY: evicting any unpinned page is correct, even if the buffer holds another one by now.
    unsafe { postgres::EvictUnpinnedBuffer(buffer, &mut false) }
}

/// Returns the number of the buffer that held `tag` a moment ago.
pub fn find_buffer(tag: &BufferTag) -> Option<c_int> {
    let hash = postgres::BufTableHashCode(tag);
    let lock = get_mapping_lock(hash % postgres::BUFFER_PARTITION_COUNT);
    // SAFETY: the tag's mapping lock is held during the lookup.
    let index = unsafe {
        postgres::LWLockAcquire(lock, LockMode::Shared);
        let index = postgres::BufTableLookup(tag, hash);
        postgres::LWLockRelease(lock);
        index
    };
    (index >= 0).then_some(index + 1)
}

pub fn get_mapping_lock(partition: u32) -> *mut PaddedLock {
    // SAFETY: the variable is constant after shared memory has been created.
    let locks = unsafe { postgres::MainLWLockArray };
    locks.wrapping_add(postgres::BUFFER_MAPPING_LOCK_INDEX + partition as usize)
}

/// Redo of a truncation edits a visibility map page that the record does not name. During catch-up
/// that page comes from a later position, so the edit must not last.
fn drop_visibility_map_buffers(locator: Locator) {
    // SAFETY: no other process uses the relation before the node has caught up.
    unsafe {
        let relation = open_relation(locator);
        postgres::DropRelationBuffers(relation, &mut { VISIBILITY_MAP_FORK }, 1, &mut 0);
    }
}
