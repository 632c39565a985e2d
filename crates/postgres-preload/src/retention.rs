//! Decides whether a page that the primary evicts must stay on its disk.
//!
//! A page rebuilt from WAL lacks whatever PostgreSQL does not log. Each [`Rule`] covers one kind
//! of unlogged state that affects results. The rules read only the page, never the catalog.

/// The size of a page.
pub const PAGE_BYTES: usize = 8192;

/// A page in PostgreSQL's layout.
pub type Page = [u8; PAGE_BYTES];

/// `GistBuildLSN`, the larger of the two LSNs that mark a page as never logged.
pub const BUILD_LSN: u64 = 1;

const HEADER_BYTES: usize = 24;
const GIST_PAGE_ID: u16 = 0xff81;
const MAX_BTREE_CYCLE_ID: u16 = 0xff7f;
const SEQUENCE_MAGIC: u64 = 0x1717;
/// A header, `last_value`, `log_cnt` and `is_called`.
const SEQUENCE_TUPLE_BYTES: u32 = 24 + 8 + 8 + 1;
const HEAP_COMBOCID: u16 = 0x0020;
const HEAP_XMIN_COMMITTED: u16 = 0x0100;
const HEAP_XMAX_COMMITTED: u16 = 0x0400;
const HEAP_XMAX_INVALID: u16 = 0x0800;
const HEAP_XMAX_IS_MULTI: u16 = 0x1000;
const SPECULATIVE_TOKEN_OFFSET: u16 = 0xfffe;

/// A reason to retain a page.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// The page has no WAL: its relation is unlogged, or its index build has not ended.
    NeverLogged,
    /// The page may belong to an unlogged GiST index, whose LSNs come from a counter.
    FakeLsn,
    /// A bulk load wrote the page before its WAL was saved.
    UnsavedWal,
    /// The WAL of a sequence runs ahead of its page.
    Sequence,
    /// A running VACUUM needs the cycle id to find entries that a B-tree split moved.
    VacuumCycle,
    /// A running transaction needs a tuple's command id.
    CommandId,
    /// Concurrent insertions wait on a tuple's speculative token.
    SpeculativeToken,
}

/// What the rules need to know about the running server.
pub trait ServerState {
    /// Returns the end of the WAL that a majority has saved.
    fn get_saved_position(&self) -> u64;
    /// Returns a value above every fake LSN in use.
    fn get_next_fake_lsn(&self) -> u64;
    /// Returns whether the transaction or subtransaction `xid` is running.
    fn is_transaction_running(&self, xid: u32) -> bool;
    /// Returns whether a member of `multixact_id` may be running.
    fn is_multixact_running(&self, multixact_id: u32) -> bool;
    /// Returns whether a VACUUM with `cycle_id` is scanning a B-tree.
    fn is_vacuum_running(&self, cycle_id: u16) -> bool;
    /// Returns whether `rule` is in force. Only tests turn one off.
    fn is_rule_enabled(&self, rule: Rule) -> bool;
}

/// Returns the LSN in the header of `page`.
pub fn get_page_lsn(page: &Page) -> u64 {
    u64::from(read_u32(page, 0)) << 32 | u64::from(read_u32(page, 4))
}

/// Returns whether `page` is uninitialized, as a hole in a file is.
pub fn is_page_new(page: &Page) -> bool {
    read_u16(page, 14) == 0
}

/// Returns whether `page` is that of a sequence. A GIN page whose right link is block 5911 has the
/// same special space, but the length of an index tuple is a multiple of 8.
pub fn is_sequence_page(page: &Page) -> bool {
    usize::from(read_u16(page, 16)) == PAGE_BYTES - 8
        && read_u64(page, PAGE_BYTES - 8) == SEQUENCE_MAGIC
        && usize::from(read_u16(page, 12)) == HEADER_BYTES + 4
        && read_u32(page, HEADER_BYTES) >> 17 == SEQUENCE_TUPLE_BYTES
}

/// Returns the offset of `last_value`, `log_cnt` and `is_called`, if `page` is that of a sequence.
pub fn find_sequence_fields(page: &Page) -> Option<usize> {
    // They follow the only tuple's header.
    let offset = usize::from(read_u16(page, HEADER_BYTES) & 0x7fff) + 24;
    (is_sequence_page(page) && offset + 17 <= PAGE_BYTES).then_some(offset)
}

/// Zeroes `log_cnt`, the number of values that the sequence on `page` can give out without WAL.
/// Returns whether `page` has changed.
pub fn clear_sequence_reserve(page: &mut Page) -> bool {
    let field = find_sequence_fields(page).and_then(|offset| page[offset + 8..].first_chunk_mut());
    field.is_some_and(|field| std::mem::take(field) != [0; 8])
}

/// Returns whether `page` has data in the space that its header calls free, as the pages of a
/// visibility map and of a BRIN range map do.
pub fn has_contents_in_hole(page: &Page) -> bool {
    let hole = page.get(HEADER_BYTES..read_u16(page, 14).into()).unwrap_or_default();
    usize::from(read_u16(page, 12)) == HEADER_BYTES && hole.iter().any(|&byte| byte != 0)
}

/// Returns whether `page` is the first of a BRIN index.
pub fn is_brin_metapage(page: &Page) -> bool {
    read_u16(page, PAGE_BYTES - 2) == 0xf091 && read_u32(page, HEADER_BYTES) == 0xa810_9cfa
}

/// Returns a rule that retains `page`, of a main fork or a visibility map. With `None`, the page
/// servers' version at the page's LSN or later can replace it, now and at any later time.
pub fn find_retention_rule(page: &Page, server: &impl ServerState) -> Option<Rule> {
    let lsn = get_page_lsn(page);
    let special_bytes = PAGE_BYTES.saturating_sub(read_u16(page, 16).into());
    let last_word = read_u16(page, PAGE_BYTES - 2);
    let matches_rule = |rule| match rule {
        Rule::NeverLogged => lsn <= BUILD_LSN,
        Rule::FakeLsn => {
            (special_bytes, last_word) == (16, GIST_PAGE_ID) && lsn < server.get_next_fake_lsn()
        }
        Rule::UnsavedWal => lsn > server.get_saved_position(),
        Rule::Sequence => is_sequence_page(page),
        Rule::VacuumCycle => {
            special_bytes == 16
                && (1..=MAX_BTREE_CYCLE_ID).contains(&last_word)
                && server.is_vacuum_running(last_word)
        }
        Rule::CommandId => {
            special_bytes == 0 && iterate_tuples(page).any(|tuple| needs_command_id(tuple, server))
        }
        Rule::SpeculativeToken => {
            special_bytes == 0
                && iterate_tuples(page).any(|tuple| {
                    read_u16(tuple, 16) == SPECULATIVE_TOKEN_OFFSET
                        && server.is_transaction_running(read_u32(tuple, 0))
                })
        }
    };
    Rule::ALL.into_iter().find(|&rule| matches_rule(rule) && server.is_rule_enabled(rule))
}

impl Rule {
    const ALL: [Self; 7] = [
        Self::NeverLogged,
        Self::FakeLsn,
        Self::UnsavedWal,
        Self::Sequence,
        Self::VacuumCycle,
        Self::CommandId,
        Self::SpeculativeToken,
    ];
}

/// Iterates over the item numbers of `page` that are in use, each with the page from its item on.
pub fn iterate_items(page: &Page) -> impl Iterator<Item = (u16, &[u8])> {
    const LP_NORMAL: u32 = 1;
    let line_pointers = page.get(HEADER_BYTES..read_u16(page, 12).into()).unwrap_or_default();
    let line_pointers = line_pointers.as_chunks().0.iter().map(|bytes| u32::from_le_bytes(*bytes));
    (1..)
        .zip(line_pointers)
        .filter(|(_, line_pointer)| (line_pointer >> 15) & 3 == LP_NORMAL)
        .filter_map(|(number, pointer)| Some((number, page.get(pointer as usize & 0x7fff..)?)))
}

/// Iterates over the tuple headers of a heap page. A visibility map page has none.
fn iterate_tuples(page: &Page) -> impl Iterator<Item = &[u8]> {
    iterate_items(page).filter_map(|(_, item)| item.get(..23))
}

fn needs_command_id(tuple: &[u8], server: &impl ServerState) -> bool {
    let [xmin, xmax, command_id] = [0, 4, 8].map(|offset| read_u32(tuple, offset));
    let infomask = read_u16(tuple, 20);
    // Redo writes the command id 0, so that value is not lost.
    if command_id == 0 && infomask & HEAP_COMBOCID == 0 {
        return false;
    }
    if infomask & HEAP_XMIN_COMMITTED == 0 && server.is_transaction_running(xmin) {
        return true;
    }
    match infomask & (HEAP_XMAX_COMMITTED | HEAP_XMAX_INVALID | HEAP_XMAX_IS_MULTI) {
        0 => server.is_transaction_running(xmax),
        HEAP_XMAX_IS_MULTI => server.is_multixact_running(xmax),
        _ => false,
    }
}

/// Reads the little-endian integer at `offset`.
pub fn read_u16(bytes: &[u8], offset: usize) -> u16 {
    u16::from_le_bytes([bytes[offset], bytes[offset + 1]])
}

/// Reads the little-endian integer at `offset`.
pub fn read_u32(bytes: &[u8], offset: usize) -> u32 {
    u32::from(read_u16(bytes, offset)) | u32::from(read_u16(bytes, offset + 2)) << 16
}

/// Reads the little-endian integer at `offset`.
pub fn read_u64(bytes: &[u8], offset: usize) -> u64 {
    u64::from(read_u32(bytes, offset)) | u64::from(read_u32(bytes, offset + 4)) << 32
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns a page with `item_count` items of `item_bytes`, and 8 bytes of special space.
    fn build_page(item_count: u32, item_bytes: u32, special: u64) -> Page {
        let (mut page, mut upper) = ([0; PAGE_BYTES], PAGE_BYTES as u32 - 8);
        for index in 0..item_count as usize {
            upper -= item_bytes.next_multiple_of(8);
            page[upper as usize..][..item_bytes as usize].fill(7);
            let pointer = upper | 1 << 15 | item_bytes << 17;
            page[HEADER_BYTES + 4 * index..][..4].copy_from_slice(&pointer.to_le_bytes());
        }
        let bounds = [HEADER_BYTES as u32 + 4 * item_count, upper, PAGE_BYTES as u32 - 8];
        page[12..18]
            .copy_from_slice(bounds.map(|bound| (bound as u16).to_le_bytes()).as_flattened());
        page[PAGE_BYTES - 8..].copy_from_slice(&special.to_le_bytes());
        page
    }

    #[test]
    fn gin_page_whose_right_link_is_the_magic_number_is_no_sequence() {
        assert!(clear_sequence_reserve(&mut build_page(1, 41, 0x1717)));
        // The flags of an inner and of a leaf page.
        for flags in [0, 2] {
            for item_count in [1, 50] {
                let mut page = build_page(item_count, 48, 5911 | flags << 48);
                assert!(!is_sequence_page(&page), "flags {flags}, {item_count} items");
                assert!(!clear_sequence_reserve(&mut page));
            }
        }
    }
}
