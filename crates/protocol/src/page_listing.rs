//! Enumerates a shard's pages for a copy or a snapshot, and verifies that none was skipped.
//!
//! A list of one part is atomic. A longer one is requested a second time, and the pages that only
//! the second pass has are returned too.

use std::collections::BTreeMap;

use surgepage_format::PageId;

use crate::control::page_server::PageList;

/// The progress through the list of one shard.
#[derive(Default)]
pub struct PageListing {
    cursor: u32,
    finished_pass_count: u8,
    /// The pages that were returned: each stripe's page mask, by its encoded first page.
    page_masks: BTreeMap<[u8; PageId::ENCODED_BYTES], u32>,
}

impl PageListing {
    /// Returns the cursor of the next part, or `None` if the listing is complete.
    pub fn get_next_cursor(&self) -> Option<u32> {
        (self.finished_pass_count < 2).then_some(self.cursor)
    }

    /// Takes the `part` at [`Self::get_next_cursor`]. Returns its pages that no earlier part had.
    pub fn add_part(&mut self, mut part: PageList) -> Vec<PageId> {
        for stripe in &mut part.stripes {
            let known_mask = self.page_masks.entry(stripe.first_page.to_bytes()).or_default();
            stripe.page_mask &= !*known_mask;
            *known_mask |= stripe.page_mask;
        }
        if part.next_cursor.is_none() {
            self.finished_pass_count += if self.cursor == 0 { 2 } else { 1 };
        }
        self.cursor = part.next_cursor.unwrap_or(0);
        part.iter_pages().collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::control::page_server::StripePages;

    #[test]
    fn second_pass_returns_only_the_skipped_pages() {
        let mut listing = PageListing::default();
        for (cursor, files, next_cursor, expected_files) in [
            (0, &[1, 2][..], Some(7), &[1, 2][..]),
            (7, &[4], None, &[4]),
            (0, &[1, 2], Some(2), &[]),
            (2, &[3, 4], None, &[3]),
        ] {
            assert_eq!(listing.get_next_cursor(), Some(cursor));
            let build_stripe =
                |&file| StripePages { first_page: PageId::new(file, 0), page_mask: 1 };
            let stripes = files.iter().map(build_stripe).collect();
            let page_ids =
                listing.add_part(PageList { stripes, next_cursor, ..Default::default() });
            assert_eq!(Vec::from_iter(page_ids.iter().map(|id| id.file.0)), expected_files);
        }
        assert_eq!(listing.get_next_cursor(), None);
    }
}
