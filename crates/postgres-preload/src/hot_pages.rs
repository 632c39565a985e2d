//! The list of the pages that a primary uses, which its likely successor fetches into its cache.
//!
//! It is a sequence of [`Extent`]s, the hottest first. It is only a hint, so any bytes are safe.

use crate::page_cache::PageKey;

/// The agent creates this file to have the library write [`HOT_PAGES_PATH`].
pub const HOT_PAGES_REQUEST_PATH: &str = "surgepage/hot-pages.request";
/// The primary's own list.
pub const HOT_PAGES_PATH: &str = "surgepage/hot-pages";
/// A list that a read node has received. The library removes it when it begins to fetch its pages.
pub const PREWARM_PATH: &str = "surgepage/prewarm";
/// The size of an encoded [`Extent`].
pub const EXTENT_BYTES: usize = 24;
/// The longest list covers 64 GiB.
pub const MAX_EXTENT_COUNT: usize = 1 << 17;

/// Some of 64 consecutive pages of a main fork.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Extent {
    /// As in [`PageKey`].
    pub relation: [u32; 3],
    /// The first block number, divided by 64.
    pub index: u32,
    /// Bit N is set if the extent's page N is included.
    pub page_mask: u64,
}

impl Extent {
    /// Encodes the extent.
    pub fn encode(self) -> impl Iterator<Item = u8> {
        let fields = self.relation.into_iter().chain([self.index]);
        fields.flat_map(u32::to_le_bytes).chain(self.page_mask.to_le_bytes())
    }

    /// Decodes an extent.
    pub fn decode(bytes: &[u8; EXTENT_BYTES]) -> Self {
        let [tablespace, database, relation, index, low, high] =
            std::array::from_fn(|index| u32::from_le_bytes(bytes.as_chunks().0[index]));
        let page_mask = u64::from(high) << 32 | u64::from(low);
        Self { relation: [tablespace, database, relation], index, page_mask }
    }

    /// Iterates over the included pages, in ascending order.
    pub fn iterate_pages(self) -> impl Iterator<Item = PageKey> {
        let offsets = (0..u64::BITS).filter(move |offset| self.page_mask >> offset & 1 == 1);
        offsets.map(move |offset| PageKey {
            relation: self.relation,
            fork: 0,
            block: self.index.wrapping_mul(u64::BITS) + offset,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn extent_survives_encoding() {
        let extent = Extent { relation: [1, 2, u32::MAX], index: 3, page_mask: 1 << 63 | 2 };
        let bytes = Vec::from_iter(extent.encode());
        assert_eq!(Extent::decode(bytes.as_array().unwrap()), extent);
        assert_eq!(Vec::from_iter(extent.iterate_pages().map(|key| key.block)), [193, 255]);
    }
}
