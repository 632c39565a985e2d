//! Loads missing shards and repairs damaged pages while the store keeps indexing.
//!
//! The model stands in for the other copy and the archive.

use surgepage_format::{PageId, Position};
use surgepage_protocol::page_interval::PageInterval;
use surgepage_protocol::shard::{ShardId, ShardSet};
use surgepage_store::{ShardState, Store, StorePositions};

use super::model::PageModel;
use crate::world::World;

const MAX_INTERVAL_RECORD_COUNT: usize = 30;

/// The load of one shard.
struct ShardLoad {
    shard: ShardId,
    start: Position,
    remaining_pages: Vec<PageId>,
    /// The end of each installed page's next interval.
    missing_intervals: Vec<(PageId, Position)>,
}

#[derive(Default)]
pub struct ShardLoader {
    loads: Vec<ShardLoad>,
}

impl ShardLoader {
    pub fn is_idle(&self) -> bool {
        self.loads.is_empty()
    }

    /// Starts to load those of `shards` that are not ready. An interrupted load starts over.
    pub fn start(store: &mut Store, shards: &ShardSet, model: &PageModel, world: &World) -> Self {
        let mut shards = shards.0.clone();
        shards.retain(|shard| !matches!(store.get_shard_state(*shard), ShardState::Ready { .. }));
        store.drop_shards(shards.intersection(&store.list_shards().0).copied());
        if store.list_shards().0.is_empty() {
            store.skip_to_position(model.saved, Position(0));
        }
        store.add_shards(shards.iter().copied());
        let start = store.get_positions().received;
        let start_load = |shard| ShardLoad {
            shard,
            start,
            remaining_pages: model.list_all_pages(shard, world.config.shard_count).collect(),
            missing_intervals: Vec::new(),
        };
        Self { loads: shards.into_iter().map(start_load).collect() }
    }

    /// Installs one page or finishes one shard. Returns whether there was work.
    pub fn run_step(&mut self, store: &mut Store, model: &PageModel, world: &mut World) -> bool {
        let StorePositions { received, horizon, .. } = store.get_positions();
        if let Some(page_id) = store.poll_damaged_page() {
            world.count_occurrence("repaired page");
            let interval = compute_interval(model, page_id, received, world);
            // The page's shard may have been dropped.
            let mut next_end = store.install_page(page_id, received, &interval).ok().flatten();
            while let Some(end) = next_end {
                next_end = prepend_interval(store, page_id, end, model, world);
            }
            self.loads
                .iter_mut()
                .for_each(|load| load.missing_intervals.retain(|id| id.0 != page_id));
            return true;
        }
        let Some(load) = self.loads.last_mut() else { return false };
        if let Some(page_id) = load.remaining_pages.pop() {
            let end = Position(world.random.u64(load.start.max(horizon).0..=received.0));
            let result =
                store.install_page(page_id, end, &compute_interval(model, page_id, end, world));
            let next_end = result.expect("a loading shard accepts every position since its start");
            load.missing_intervals.extend(next_end.map(|end| (page_id, end)));
            world.count_occurrence("copied page");
        } else if let Some((page_id, end)) = load.missing_intervals.pop() {
            store.start_backfill(load.shard);
            let next_end = prepend_interval(store, page_id, end, model, world);
            load.missing_intervals.extend(next_end.map(|end| (page_id, end)));
        } else {
            store.finish_loading(load.shard, Position(0));
            self.loads.pop();
        }
        true
    }
}

fn compute_interval(
    model: &PageModel,
    page_id: PageId,
    end: Position,
    world: &mut World,
) -> PageInterval {
    model.compute_interval(page_id, end, world.random.usize(..MAX_INTERVAL_RECORD_COUNT))
}

fn prepend_interval(
    store: &mut Store,
    page_id: PageId,
    end: Position,
    model: &PageModel,
    world: &mut World,
) -> Option<Position> {
    world.count_occurrence("copied history");
    let result =
        store.prepend_interval(page_id, end, &compute_interval(model, page_id, end, world));
    result.expect("the interval precedes the page's history")
}
