//! The pages that wait for a repair.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};

use surgepage_format::{PageId, Position};

const MAX_DAMAGED_PAGE_COUNT: usize = 4096;

#[derive(Default)]
pub(crate) struct DamagedPages {
    /// Each page with the oldest position at which it has failed.
    reported_pages: BTreeMap<PageId, Position>,
    last_polled_page: PageId,
    /// See [`crate::Store::set_repairing_pages`].
    pub repairing_pages: BTreeSet<PageId>,
}

impl DamagedPages {
    /// Takes the `position` of a failed read, or [`Position::MAX`] for the page's newest state.
    pub fn report_page(&mut self, page_id: PageId, position: Position) {
        // A page that does not fit is reported again by its next read or scrub.
        if self.reported_pages.len() < MAX_DAMAGED_PAGE_COUNT {
            let oldest = self.reported_pages.entry(page_id).or_insert(position);
            *oldest = position.min(*oldest);
        }
    }

    pub fn remove_page(&mut self, page_id: PageId) {
        self.reported_pages.remove(&page_id);
    }

    /// Takes the pages in rotation, since one that cannot be repaired is reported again and again.
    pub fn poll_page(&mut self) -> Option<(PageId, Position)> {
        let pages = &mut self.reported_pages;
        let later_pages = pages.range((Excluded(self.last_polled_page), Unbounded));
        self.last_polled_page = *later_pages.chain(&*pages).next()?.0;
        pages.remove_entry(&self.last_polled_page)
    }
}
