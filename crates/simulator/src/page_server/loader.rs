//! Loads missing shards and repairs damaged pages while the store keeps indexing.
//!
//! The model stands in for the other copy and the archive.

use surgepage_format::{PageId, Position};
use surgepage_protocol::shard::{ShardId, ShardSet};
use surgepage_store::{ShardState, Store};

use super::model::PageModel;
use crate::world::World;

/// The load of one shard.
struct ShardLoad {
    shard: ShardId,
    start: Position,
    remaining_pages: Vec<PageId>,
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
            store.skip_to_position(model.saved);
        }
        store.add_shards(shards.iter().copied());
        let start = store.get_positions().received;
        let start_load = |shard| ShardLoad {
            shard,
            start,
            remaining_pages: model.list_pages(shard, world.config.shard_count, start),
        };
        Self { loads: shards.into_iter().map(start_load).collect() }
    }

    /// Installs one page or finishes one shard. Returns whether there was work.
    pub fn run_step(&mut self, store: &mut Store, model: &PageModel, world: &mut World) -> bool {
        let positions = store.get_positions();
        if let Some(page_id) = store.poll_damaged_page() {
            world.count_occurrence("repaired page");
            install_page(store, page_id, positions.received, model);
            return true;
        }
        let Some(load) = self.loads.last_mut() else { return false };
        if let Some(page_id) = load.remaining_pages.pop() {
            let position =
                world.random.u64(load.start.max(positions.horizon).0..=positions.received.0);
            install_page(store, page_id, Position(position), model);
            world.count_occurrence("copied page");
        } else {
            store.finish_loading(load.shard);
            self.loads.pop();
        }
        true
    }
}

fn install_page(store: &mut Store, page_id: PageId, position: Position, model: &PageModel) {
    if let Some(image) = model.compute_page(page_id, position) {
        // Damage at a later position refuses the image, and is then repaired from that position.
        let _ = store.install_page(page_id, position, &image);
    }
}
