//! Replaces damaged and unreadable pages with another copy's or the archive's, history included.
//!
//! A page that cannot be repaired now is reported again by its next read or scrub.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use surgepage_controller::transfer::TransferPacer;
use surgepage_format::{PageId, Position};
use surgepage_protocol::WorkerId;
use surgepage_protocol::shard::ShardId;

use super::archive_repair::ArchiveRepairer;
use super::copy::PageCopier;
use super::step::{Progress, StepContext};

/// The pause after a page that no peer provided.
const FAILURE_PAUSE: Duration = Duration::from_millis(200);

pub(crate) struct PageRepairer {
    /// The current page, and its copy from the first of `peers`.
    repair: Option<(PageId, PageCopier)>,
    /// The oldest position at which the current page has failed.
    damaged_position: Position,
    /// The peers that have not failed for the current page.
    peers: VecDeque<WorkerId>,
    pacer: TransferPacer,
    next_repair_time: Instant,
    archive_repairer: ArchiveRepairer,
    pub repaired_count: u64,
}

impl PageRepairer {
    pub fn new(now: Instant) -> Self {
        Self {
            repair: None,
            damaged_position: Position::MAX,
            peers: VecDeque::new(),
            pacer: TransferPacer::new(now),
            next_repair_time: now,
            archive_repairer: ArchiveRepairer::new(now),
            repaired_count: 0,
        }
    }

    pub fn get_deadline(&self) -> Option<Instant> {
        self.repair.as_ref()?.1.get_deadline()
    }

    /// Returns whether there was work.
    pub fn run_step(&mut self, context: &mut StepContext) -> bool {
        self.archive_repairer.run_step(context, &mut self.repaired_count)
            | self.run_peer_step(context)
    }

    fn run_peer_step(&mut self, context: &mut StepContext) -> bool {
        let Some((page_id, copier)) = &mut self.repair else { return self.start_repair(context) };
        let (page_id, peer) = (*page_id, self.peers[0]);
        match copier.run_step(context, &mut self.pacer) {
            Ok(Progress::Blocked) => return false,
            Ok(Progress::Advanced) => {}
            Ok(Progress::Finished)
                if (context.state.store.get_positions().horizon..copier.complete_from)
                    .contains(&self.damaged_position) =>
            {
                tracing::warn!(%page_id, %peer, "a peer no longer has the damaged version of a page");
                self.peers.pop_front();
                self.start_copy(page_id, context.now);
            }
            Ok(Progress::Finished) => {
                tracing::warn!(%page_id, %peer, "repaired a page that failed its checksum");
                self.archive_repairer.dequeue_page(page_id);
                self.repaired_count += 1;
                self.repair = None;
            }
            Err(error) => {
                tracing::warn!(%page_id, %peer, %error, "cannot copy a page");
                self.peers.pop_front();
                self.start_copy(page_id, context.now);
            }
        }
        true
    }

    fn start_repair(&mut self, StepContext { state, now, .. }: &mut StepContext) -> bool {
        let shards = &state.assignment.shards;
        if *now < self.next_repair_time || shards.map.version == 0 {
            return false;
        }
        let Some((page_id, position)) = state.store.poll_damaged_page() else { return false };
        if self.archive_repairer.is_page_incomplete(page_id) {
            return true;
        }
        self.damaged_position = position;
        let shard = ShardId::for_page(page_id, state.config.shard_count);
        self.peers = shards.list_peers(shard, state.id).collect();
        self.start_copy(page_id, *now);
        true
    }

    fn start_copy(&mut self, page_id: PageId, now: Instant) {
        self.repair =
            self.peers.front().map(|&peer| (page_id, PageCopier::for_page(peer, page_id)));
        if self.repair.is_none() {
            tracing::error!(%page_id, "a page failed its checksum, and no other copy provides it");
            self.next_repair_time = now + FAILURE_PAUSE;
            self.archive_repairer.queue_page(page_id);
        }
    }
}
