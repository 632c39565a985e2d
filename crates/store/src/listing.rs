//! Lists a shard's pages in parts, so that a large shard does not hold up reads.

use surgepage_protocol::control::page_server::{PageList, StripePages};
use surgepage_protocol::shard::{STRIPE_PAGES, ShardId};

use crate::Store;
use crate::catalog::list_ordinals;

impl Store {
    /// Returns the pages of `shard` that may exist at a retained position, in at most
    /// `max_stripe_count` stripes from `cursor` on. A page that stays listed is in exactly one part.
    pub fn list_stripes(&self, shard: ShardId, cursor: u32, max_stripe_count: usize) -> PageList {
        let table = &self.catalog.pages;
        let mut indexes =
            self.directory.list_shard_stripes(shard).skip_while(|index| *index < cursor);
        let stripes = indexes.by_ref().take(max_stripe_count).map(|index| StripePages {
            first_page: table.get_page_id(index * STRIPE_PAGES),
            page_mask: (list_ordinals(index).filter(|ordinal| table.has_history(*ordinal)))
                .fold(0, |mask, ordinal| mask | 1 << (ordinal % STRIPE_PAGES)),
        });
        PageList {
            stripes: stripes.collect(),
            next_cursor: indexes.next(),
            oldest_readable: self.get_oldest_readable(shard),
        }
    }
}
