//! Random histories on few pages, in which repairs stay unfinished and shards stay dropped.

use surgepage_format::{PageId, Position};
use surgepage_protocol::shard::ShardId;
use surgepage_store::{InstallError, ShardState};

use super::{RandomRun, run_seeds};
use crate::harness::SHARD_COUNT;

impl RandomRun {
    /// Installs the newest interval of a peer whose own horizon may be later than the store's.
    fn start_repair(&mut self, page_id: PageId) {
        let position = self.choose_position();
        let harness = &mut self.harness;
        let mut interval = harness.log.get_interval(page_id, position, harness.random.usize(..4));
        if harness.random.u8(..4) == 0 {
            let end = interval.iter_records().next().map_or(position + 1, |record| record.0);
            interval.start = Position(harness.random.u64(interval.start.0..end.0));
            interval.is_oldest = true;
        }
        match harness.store.install_page(page_id, position, &interval) {
            Err(InstallError::TooOld { .. }) => {}
            result => self.set_missing_interval(page_id, result.unwrap()),
        }
    }

    fn run_transfer_action(&mut self) {
        let page_id = self.choose_page();
        let shard = ShardId::for_page(page_id, SHARD_COUNT);
        match (self.harness.random.u32(..1000), self.harness.store.get_shard_state(shard)) {
            (0, ShardState::Ready { .. }) => {
                self.reload_shard(shard);
                self.harness.store.drop_shards([shard]);
            }
            (..20, ShardState::Absent) => self.reload_shard(shard),
            (..30, ShardState::Ready { .. }) => self.start_repair(page_id),
            (..120, ShardState::Ready { .. }) => _ = self.continue_backfill(shard),
            _ => {}
        }
    }
}

#[test]
fn unfinished_repairs_and_dropped_shards_give_no_wrong_page() {
    run_seeds(|seed| {
        let mut run = RandomRun::new(seed, [2, 5, 40, 100]);
        for _ in 0..6 {
            run.start_phase();
            for _ in 0..1000 {
                run.run_transfer_action();
                run.run_action();
            }
        }
        run.harness.run_until_idle(Position::MAX);
        run.check_errors();
        assert!(run.harness.replies.checked_count > 0);
    });
}
