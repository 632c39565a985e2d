//! The task that feeds a worker from the log replicas.
//!
//! The primary source always has a subscription. The standby has one only while the primary is
//! behind a waiting read or the leader, and then each record is indexed from the source that
//! delivers it first.
//!
//! Every subscription starts at the store's received position, and the store checks each frame's
//! range and shards, so no change of source can skip or repeat a record. Only the primary changes
//! the worker's lineage, and the standby's frames count only while its lineage is the same.

mod hedging;
mod indexing;
mod selection;
mod source;

use std::rc::Rc;
use std::time::Duration;

use surgepage_format::Position;
use surgepage_protocol::ServiceError;
use surgepage_protocol::frame::{Frame, FrameKind};
use surgepage_protocol::lineage::Lineage;
use surgepage_protocol::records::RecordsFrame;
use surgepage_transport::{TransportError, parse_reply};
use tokio::time::{MissedTickBehavior, interval};

use self::hedging::HedgePolicy;
use self::indexing::Indexer;
use self::selection::{Handshake, SourceRole, Sources};
use self::source::{Source, SourceError};
use super::lineage::save_lineage;
use super::readiness::Readiness;
use super::{Worker, WorkerCell};

/// How often the sources are checked. Timeouts count checks, so a pause of this process is no timeout.
const CHECK_INTERVAL: Duration = Duration::from_millis(20);

struct LogFollower {
    cell: Rc<WorkerCell>,
    sources: Sources,
    hedge_policy: HedgePolicy,
    indexer: Indexer,
}

pub(super) async fn follow_log(cell: Rc<WorkerCell>) {
    let mut follower = LogFollower {
        cell: cell.clone(),
        sources: Sources::new(cell.read_state(|worker| worker.server.clone())),
        hedge_policy: HedgePolicy::new(),
        indexer: Indexer::default(),
    };
    let mut checks = interval(CHECK_INTERVAL);
    checks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        cell.wait_until(Worker::can_ingest).await;
        follower.subscribe_if_needed().await;
        let min_hedged_position = follower.get_min_hedged_position();
        let Sources { primary, standby, handshake, .. } = &mut follower.sources;
        tokio::select! {
            biased;
            frame = Source::read_frame(primary) => {
                follower.handle_read_result(SourceRole::Primary, frame).await
            }
            (replica, result) = Handshake::take_result(handshake) => {
                follower.sources.finish_handshake(replica, result)
            }
            _ = checks.tick() => follower.check_sources(),
            frame = Source::read_frame(standby) => {
                follower.handle_read_result(SourceRole::Standby, frame).await
            }
            () = follower.hedge_policy.wait_for_overdue_read(&cell, min_hedged_position) => {
                follower.start_hedge()
            }
        }
        if follower.sources.take_trimmed_majority() {
            cell.update_state(Worker::discard_stale_shards);
        }
        follower.indexer.yield_if_due(&cell).await;
    }
}

impl LogFollower {
    async fn subscribe_if_needed(&mut self) {
        let Some(primary) = &mut self.sources.primary else { return };
        loop {
            let shard_epoch = self.cell.read_state(|worker| worker.log.shard_epoch);
            if primary.subscription.as_ref().is_some_and(|own| own.shard_epoch == shard_epoch) {
                return;
            }
            self.sources.standby.iter_mut().for_each(Source::cancel_subscription);
            if self.cell.read_state(|worker| worker.store.list_shards().0.is_empty()) {
                // A store without shards keeps its position, from which the loader may start.
                let has_changed =
                    |worker: &Worker| worker.log.shard_epoch != shard_epoch && worker.can_ingest();
                self.cell.wait_until(has_changed).await;
            } else {
                self.cell.read_state(|worker| primary.start_subscription(worker));
            }
        }
    }

    /// Returns the position after which a waiting read starts a hedge, if one can start. Up to
    /// there the primary has the log, and a second stream of it would only add load.
    fn get_min_hedged_position(&self) -> Option<Position> {
        let (primary, standby) = (self.sources.primary.as_ref()?, self.sources.standby.as_ref()?);
        (primary.get_lineage().is_some() && standby.subscription.is_none()).then_some(primary.saved)
    }

    fn get_received_position(&self) -> Position {
        self.cell.read_state(|worker| worker.store.get_positions().received)
    }

    async fn handle_read_result(&mut self, role: SourceRole, frame: Result<Frame, TransportError>) {
        if let Err(error) = async { self.handle_frame(role, frame?).await }.await {
            self.sources.replace_source(role, &error);
        }
    }

    async fn handle_frame(&mut self, role: SourceRole, frame: Frame) -> Result<(), SourceError> {
        let source = self.sources.get_source_mut(role).as_mut().expect("it yielded the frame");
        let subscription = source.subscription.as_mut().expect("the frame belongs to it");
        let shard_epoch = subscription.shard_epoch;
        // Pausing ingest also changes the epoch.
        if self.cell.read_state(|worker| worker.log.shard_epoch != shard_epoch) {
            return Ok(());
        }
        if frame.kind != FrameKind::Records {
            subscription.lineage = Some(match role {
                SourceRole::Primary => adopt_lineage(&self.cell, &frame, shard_epoch).await?,
                SourceRole::Standby => parse_reply(&frame)?,
            });
            return Ok(());
        }
        let records = RecordsFrame::decode(&frame.body)?;
        (source.saved, subscription.position) = (records.header.saved, records.header.end);
        match role {
            SourceRole::Primary => self.indexer.index_frame(&self.cell, records, shard_epoch).await,
            SourceRole::Standby => self.index_standby_frame(records, shard_epoch).await,
        }
    }

    async fn index_standby_frame(
        &mut self,
        records: RecordsFrame<'_>,
        shard_epoch: u64,
    ) -> Result<(), SourceError> {
        let standby = self.sources.standby.as_mut().expect("it yielded the frame");
        let primary_lineage = self.sources.primary.as_ref().and_then(Source::get_lineage);
        if primary_lineage.is_none() || standby.get_lineage() != primary_lineage {
            standby.cancel_subscription();
            self.hedge_policy.record_hedge_end();
            return Ok(());
        }
        let previous_received = self.get_received_position();
        self.indexer.index_frame(&self.cell, records, shard_epoch).await?;
        let byte_count = self.get_received_position().bytes_since(previous_received);
        if byte_count > 0 {
            self.hedge_policy.record_delivery();
            self.cell.update_state(|worker| worker.log.standby_bytes += byte_count);
        }
        Ok(())
    }

    fn check_sources(&mut self) {
        self.sources.update_selection();
        self.update_hedge();
        let failure_count = self.sources.get_failure_count();
        let Some(primary) = &mut self.sources.primary else { return };
        let leader_saved = self.cell.read_state(|worker| worker.log.saved);
        let standby_position =
            self.sources.standby.as_ref().map_or(Position(0), Source::get_delivered_position);
        if let Err(error) = primary.check_progress(leader_saved, standby_position, failure_count) {
            self.sources.replace_source(SourceRole::Primary, &error);
        }
    }

    /// Starts a hedge if the primary is behind the leader, and ends one once it has caught up.
    fn update_hedge(&mut self) {
        let received = self.get_received_position();
        let can_start = self.hedge_policy.can_start_hedge()
            && self.get_min_hedged_position().is_some_and(|position| position <= received);
        let Sources { primary: Some(primary), standby: Some(standby), .. } = &mut self.sources
        else {
            return;
        };
        // A hedge that ended before its reply would be repeated, each time with the same log.
        let can_end = standby.get_lineage().is_some() && self.hedge_policy.can_end_hedge();
        if can_start && primary.is_behind_leader() {
            self.start_hedge();
        } else if can_end && self.hedge_policy.is_hedge_overdue() && primary.is_behind_leader() {
            // Closing the connection also discards the frames that the replica has queued.
            self.sources.standby = None;
            self.hedge_policy.record_overdue_hedge();
        } else if can_end && primary.get_delivered_position() >= received {
            standby.cancel_subscription();
            self.hedge_policy.record_hedge_end();
        }
    }

    fn start_hedge(&mut self) {
        let standby = self.sources.standby.as_mut().expect("a hedge needs a standby");
        self.cell.read_state(|worker| standby.start_subscription(worker));
        self.hedge_policy.record_hedge_start();
    }
}

/// Handles the primary source's `reply` to the subscription of `shard_epoch`.
async fn adopt_lineage(
    cell: &WorkerCell,
    reply: &Frame,
    shard_epoch: u64,
) -> Result<Lineage, TransportError> {
    let reply = parse_reply::<Lineage>(reply);
    if let Err(TransportError::Service(ServiceError::Fenced { reason })) = &reply
        && cell.update_state(|worker| std::mem::replace(&mut worker.readiness, Readiness::Diverged))
            != Readiness::Diverged
    {
        tracing::error!(
            worker = cell.read_state(|worker| worker.id.index),
            reason,
            "refusing all reads; restart this page server on an empty directory"
        );
    }
    let lineage = reply?;
    save_lineage(cell, lineage.clone()).await?;
    cell.update_state(|worker| {
        worker.log.is_lineage_current |= worker.log.shard_epoch == shard_epoch
    });
    Ok(lineage)
}
