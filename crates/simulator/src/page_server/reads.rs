//! Random reads of one store, and the checks of their replies: P2, P3 and `history`.

use std::collections::BTreeSet;

use surgepage_format::{FileId, PageId, Position, compute_checksum};
use surgepage_protocol::shard::ShardId;
use surgepage_store::{ReadError, ReadKind, ReadReply, ReadRequest, ShardState, Store};

use super::model::PageModel;
use crate::log::writer::{BLOCK_COUNT, FILE_COUNT};
use crate::world::World;

pub struct ReadChecker {
    /// Whether the disk has bit rot, so that a read may find damage.
    allows_damage: bool,
    /// The token of the reads whose position is retained, which must not be refused as too old.
    retained_token: u64,
    pub unanswered_count: u32,
    /// The pages that have been read successfully at the end of the saved log, and that position.
    current_pages: (Position, BTreeSet<PageId>),
}

impl ReadChecker {
    pub fn new(allows_damage: bool) -> Self {
        Self {
            allows_damage,
            retained_token: 1,
            unanswered_count: 0,
            current_pages: Default::default(),
        }
    }

    /// Allows the reads in flight to be refused as too old, because a shard was dropped.
    pub fn forget_retained_reads(&mut self) {
        self.retained_token += 1;
    }

    /// Reads at the newest position, around `horizon`, in between, or past the received log.
    pub fn start_random_read(
        &mut self,
        store: &mut Store,
        horizon: Position,
        model: &PageModel,
        world: &mut World,
    ) {
        let (random, received) = (&mut world.random, store.get_positions().received);
        let horizon = horizon.max(world.config.start_position);
        let position = match random.u32(..6) {
            0 | 1 => received,
            2 => received + random.u64(1..2000),
            3 => Position(horizon.0.saturating_sub(random.u64(..2) * random.u64(..2000))),
            _ => Position(random.u64(horizon.min(received).0..=received.0)),
        };
        let max_block = random.u32(..BLOCK_COUNT);
        let page_id = PageId::new(random.u128(..FILE_COUNT), random.u32(..=max_block));
        let kind = [ReadKind::Client, ReadKind::Background, ReadKind::Scrub][random.usize(..3)];
        let shard = ShardId::for_page(page_id, world.config.shard_count);
        let is_retained =
            matches!(store.get_shard_state(shard), ShardState::Ready { .. }) && position >= horizon;
        let token = if is_retained { self.retained_token } else { 0 };
        self.start_read(store, ReadRequest { token, page_id, position, kind }, model, world);
        if world.draw_bool(0.02) && store.check_readable(shard, position).is_ok() {
            check_metadata(store, shard, position, model, world.config.shard_count);
        }
    }

    /// Reads the pages that have not been read at the end of the saved log. Returns whether there
    /// were none.
    pub fn read_all_pages(
        &mut self,
        store: &mut Store,
        model: &PageModel,
        world: &mut World,
    ) -> bool {
        let (position, shard_count) = (model.saved, world.config.shard_count);
        let shards = store.list_shards().0.into_iter();
        let mut page_ids: Vec<_> =
            shards.flat_map(|shard| model.list_pages(shard, shard_count, position)).collect();
        page_ids
            .retain(|id| self.current_pages.0 != position || !self.current_pages.1.contains(id));
        for &page_id in &page_ids {
            let request = ReadRequest {
                token: self.retained_token,
                page_id,
                position,
                kind: ReadKind::Scrub,
            };
            self.start_read(store, request, model, world);
        }
        page_ids.is_empty()
    }

    fn start_read(
        &mut self,
        store: &mut Store,
        request: ReadRequest,
        model: &PageModel,
        world: &mut World,
    ) {
        self.unanswered_count += 1;
        store.start_read(request, |reply| self.check_reply(reply, model, world));
    }

    pub fn check_reply(&mut self, reply: ReadReply<'_>, model: &PageModel, world: &mut World) {
        self.unanswered_count -= 1;
        let ReadRequest { token, page_id, position, .. } = reply.request;
        world.count_occurrence(match reply.result {
            Ok(page) => {
                assert!(
                    position <= model.saved,
                    "P3: page {page_id} was read at unsaved {position}"
                );
                let checksum = page.map(|page| compute_checksum(page));
                let is_right = checksum == model.find_checksum(page_id, position);
                assert!(is_right, "P2: page {page_id} is wrong at position {position}");
                if position > self.current_pages.0 {
                    self.current_pages = (position, BTreeSet::new());
                }
                self.current_pages.1.extend((position == self.current_pages.0).then_some(page_id));
                "page checked"
            }
            Err(ReadError::NotYetReceived { received }) if position > received => {
                "refusal: not yet received"
            }
            Err(ReadError::TooOld { .. }) if token != self.retained_token => "refusal: too old",
            Err(ReadError::ShardAbsent | ReadError::ShardLoading) => "refusal: shard not loaded",
            Err(ReadError::Damaged) if self.allows_damage => "refusal: damaged",
            Err(error) => {
                panic!("P1: page {page_id} is unreadable at position {position}: {error}")
            }
        });
    }
}

/// Checks the page list, on which copies and snapshots depend, and the file sizes.
fn check_metadata(
    store: &Store,
    shard: ShardId,
    position: Position,
    model: &PageModel,
    shard_count: u32,
) {
    let listed: BTreeSet<_> =
        store.list_stripes(shard, 0, BLOCK_COUNT as usize).iter_pages().collect();
    let is_complete =
        model.list_pages(shard, shard_count, position).iter().all(|id| listed.contains(id));
    assert!(is_complete, "P1: the page list of {shard:?} is incomplete at position {position}");
    for file in (0..FILE_COUNT).map(FileId) {
        let compute_size = |shard| {
            let page_ids = model.list_pages(shard, shard_count, position);
            page_ids.iter().rfind(|id| id.file == file).map_or(0, |id| u64::from(id.block) + 1)
        };
        let true_size = (0..shard_count).map(ShardId).map(compute_size).max().unwrap_or(0);
        let size = store.get_file_size(file, position, [shard]).expect("the shard is readable");
        let is_right = (compute_size(shard)..=true_size).contains(&size);
        assert!(
            is_right,
            "P2: file {file} has the size {size} of {true_size} at position {position}"
        );
    }
}
