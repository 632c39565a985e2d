//! The number by which a store's parts refer to a page.

use std::ops::Range;

use surgepage_protocol::shard::STRIPE_PAGES;

/// A page's index in the table: its stripe's index times [`STRIPE_PAGES`], plus its offset.
pub(crate) type Ordinal = u32;

pub(crate) fn list_ordinals(stripe_index: u32) -> Range<Ordinal> {
    stripe_index * STRIPE_PAGES..(stripe_index + 1) * STRIPE_PAGES
}
