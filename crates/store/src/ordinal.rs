//! The number by which a store's parts refer to a page.

use std::ops::Range;

use surgepage_protocol::shard::STRIPE_PAGES;

/// A page's index in the table: its stripe's index times [`STRIPE_PAGES`], plus its offset.
pub(crate) type Ordinal = u32;

pub(crate) fn list_ordinals(stripe_index: u32) -> Range<Ordinal> {
    stripe_index * STRIPE_PAGES..(stripe_index + 1) * STRIPE_PAGES
}

/// Returns the page's bit in a mask of its stripe.
#[inline(always)]
pub(crate) fn get_page_bit(ordinal: Ordinal) -> u32 {
    1 << (ordinal % STRIPE_PAGES)
}

#[inline]
pub(crate) fn list_masked_ordinals(
    stripe_index: u32,
    mut page_mask: u32,
) -> impl ExactSizeIterator<Item = Ordinal> {
    (0..page_mask.count_ones()).map(move |_| {
        let offset = page_mask.trailing_zeros();
        page_mask &= page_mask - 1;
        stripe_index * STRIPE_PAGES + offset
    })
}
