//! Finds the snapshots that a record invalidates, which holds even if its redo is skipped, and
//! tells sessions which conflict replay waits for.

use std::sync::atomic::Ordering::SeqCst;

use crate::shared::get_shared_state;

const BTREE: u8 = 11;
const GIST: u8 = 14;

unsafe extern "C" {
    static mut MyDatabaseId: u32;
    static mut TransactionXmin: u32;
}

/// Returns the conflict horizon of a record that names pages, and whether the relation is a
/// catalog. `kind` is the resource manager's id and the high bits of `xl_info`.
#[inline]
pub fn find_snapshot_conflict(kind: (u8, u8), main_data: &[u8]) -> Option<(u32, bool)> {
    const HEAP2: u8 = 9;
    const HASH: u8 = 12;
    const SPGIST: u8 = 16;
    const XLHP_HAS_CONFLICT_HORIZON: u8 = 0x08;
    let (horizon_offset, flags_offset, catalog_mask) = match kind {
        // The three kinds of pruning and freezing.
        (HEAP2, 0x10 | 0x20 | 0x30) if main_data[1] & XLHP_HAS_CONFLICT_HORIZON != 0 => {
            (2, 1, 0x02)
        }
        // Setting a page all-visible.
        (HEAP2, 0x40) => (0, 4, 0x04),
        // Removal of dead index entries.
        (BTREE, 0x70) => (0, 8, 0x01),
        (HASH, 0xc0) | (GIST, 0x10) => (0, 6, 0x01),
        (SPGIST, 0x80) => (4, 8, 0x01),
        _ => return None,
    };
    let horizon = u32::from_le_bytes(*main_data[horizon_offset..].first_chunk()?);
    Some((horizon, main_data[flags_offset] & catalog_mask != 0))
}

/// Returns the database and the conflict horizon of a record that reuses a deleted index page.
///
/// # Safety
/// `main_data` must be the main data of a record of `kind`.
pub unsafe fn find_reuse_conflict(kind: (u8, u8), main_data: *const u8) -> Option<(u32, u32)> {
    // SAFETY: both records start with a locator, a block number and a 64-bit transaction id.
    let read_fields = || unsafe { main_data.cast::<[u32; 5]>().read() };
    let [_, database, _, _, horizon] =
        matches!(kind, (BTREE, 0xd0) | (GIST, 0x20)).then(read_fields)?;
    Some((database, horizon))
}

/// Runs `action`, in which the startup process waits for the snapshots in `database` whose xmin is
/// at most `horizon`. Database 0 has the shared catalogs.
pub fn run_with_conflict((database, horizon): (u32, u32), action: impl FnOnce()) {
    let conflict = &get_shared_state().snapshot_conflict;
    conflict.store(u64::from(database) << 32 | u64::from(horizon), SeqCst);
    action();
    conflict.store(0, SeqCst);
}

/// Returns whether the startup process waits for a snapshot of this session.
pub fn has_conflicting_snapshot() -> bool {
    let conflict = get_shared_state().snapshot_conflict.load(SeqCst);
    let (database, horizon) = ((conflict >> 32) as u32, conflict as u32);
    // SAFETY: the variables are private to this single-threaded process.
    let (own_database, xmin) = unsafe { (MyDatabaseId, TransactionXmin) };
    [0, own_database].contains(&database)
        && ![horizon, xmin].contains(&0)
        && horizon.wrapping_sub(xmin).cast_signed() >= 0
}
