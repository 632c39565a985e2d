//! Finds the snapshots that a record invalidates, which holds even if its redo is skipped.

/// Returns the conflict horizon of a record that names pages, and whether the relation is a
/// catalog. `kind` is the resource manager's id and the high bits of `xl_info`.
#[inline]
pub fn find_snapshot_conflict(kind: (u8, u8), main_data: &[u8]) -> Option<(u32, bool)> {
    const HEAP2: u8 = 9;
    const BTREE: u8 = 11;
    const HASH: u8 = 12;
    const GIST: u8 = 14;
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
