//! The names of the files of `import` and `export`.
//!
//! A file id has up to 32 TiB of pages, and ext4 limits a file to less than 16 TiB. So the blocks from
//! N x [`BLOCKS_PER_FILE`] on are in the file `ID.partN`, and the first ones in the file `ID`.
//! `ID.N` is no such name, because PostgreSQL's segments have it, and start at other blocks.

use surgepage_format::PageId;

/// 8 TiB of pages.
pub(crate) const BLOCKS_PER_FILE: u32 = 1 << 30;

/// Returns the name of the file to which an export writes `page_id`.
pub(crate) fn format_file_name(page_id: PageId) -> String {
    match page_id.block / BLOCKS_PER_FILE {
        0 => page_id.file.to_string(),
        index => format!("{}.part{index}", page_id.file),
    }
}

/// Returns the page at offset 0 of the file `name`, if [`format_file_name`] can return that name.
pub(crate) fn parse_file_name(name: &str) -> Option<PageId> {
    let (file, index) = name.split_once(".part").unwrap_or((name, "0"));
    let block = index.parse::<u32>().ok()?.checked_mul(BLOCKS_PER_FILE)?;
    Some(PageId { file: file.parse().ok()?, block }).filter(|page| format_file_name(*page) == name)
}
