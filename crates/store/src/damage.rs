//! The pages that wait for a repair.

use std::collections::BTreeSet;

use surgepage_format::PageId;

const MAX_DAMAGED_PAGE_COUNT: usize = 4096;

#[derive(Default)]
pub(crate) struct DamagedPages {
    reported_pages: BTreeSet<PageId>,
    last_polled_page: PageId,
    /// See [`crate::Store::set_repairing_pages`].
    pub repairing_pages: BTreeSet<PageId>,
}

impl DamagedPages {
    pub fn report_page(&mut self, page_id: PageId) {
        // A page that does not fit is reported again by its next read or scrub.
        if self.reported_pages.len() < MAX_DAMAGED_PAGE_COUNT {
            self.reported_pages.insert(page_id);
        }
    }

    pub fn remove_page(&mut self, page_id: PageId) {
        self.reported_pages.remove(&page_id);
    }

    /// Takes the pages in rotation, since one that cannot be repaired is reported again and again.
    pub fn poll_page(&mut self) -> Option<PageId> {
        let pages = &mut self.reported_pages;
        let next_page = pages.iter().find(|page_id| **page_id > self.last_polled_page);
        self.last_polled_page = *next_page.or(pages.first())?;
        pages.take(&self.last_polled_page)
    }
}
