//! Conditional appends. If each saved one meets its condition, its reads are current where it
//! enters the log, so the log's order is a serial order of the transactions.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use surgepage_format::native::NativeFormat;
use surgepage_format::{PageId, Position, RecordFormat, RecordSink, Truncation};
use surgepage_protocol::Epoch;
use surgepage_protocol::condition::{Condition, Conflict, ConflictCause, Priority};

use super::checker::LogChecker;
use super::writer::{BLOCK_COUNT, FILE_COUNT, draw_page_id};
use crate::cluster::is_directed_seed;
use crate::world::World;

/// One writer's conditions, by their batch.
#[derive(Default)]
pub struct Conditions {
    /// Absent in a run without conditions.
    random: Option<fastrand::Rng>,
    has_future_positions: bool,
    by_batch: BTreeMap<Bytes, Arc<Condition>>,
}

impl Conditions {
    pub fn new(seed: u64, writer_index: usize) -> Self {
        let random = fastrand::Rng::with_seed(seed << 8 | writer_index as u64);
        let has_future_positions = is_directed_seed(seed) && seed % 2 == 1;
        Self {
            random: (seed % 3 == 1 || has_future_positions).then_some(random),
            has_future_positions,
            by_batch: BTreeMap::new(),
        }
    }

    pub fn draw_condition(
        &mut self,
        batch: &Bytes,
        epoch: Epoch,
        log: &LogChecker,
    ) -> Option<Arc<Condition>> {
        let random = self.random.as_mut()?;
        let saved = log.get_commit().position;
        let max_age_bytes = [0, 0, 0, 0, 0, 300, 3000, 100_000].get(random.usize(..16))?;
        let position = match self.has_future_positions && random.bool() {
            true => saved + random.u64(..3000),
            false => Position(saved.0.saturating_sub(random.u64(..=*max_age_bytes))),
        };
        let mut condition = Condition::new(epoch, position);
        condition.read_pages.resize_with(random.usize(..4), || draw_page_id(random));
        if random.u8(..4) == 0 {
            let changes = list_changes(Position(0), batch);
            condition.unchecked_pages.push(changes[random.usize(..changes.len())].1);
        }
        if random.u8(..8) == 0 {
            condition.priority = Priority { first_position: position, id: random.u64(..) };
            condition.reservation_time = Duration::from_millis(random.u64(..50));
        }
        Some(self.by_batch.entry(batch.clone()).or_insert(condition.into()).clone())
    }

    /// Checks that a refusal which states a change is true.
    pub fn check_conflict(
        &self,
        batch: &Bytes,
        conflict: &Conflict,
        world: &mut World,
        log: &LogChecker,
    ) {
        world.count_occurrence(match conflict.cause {
            ConflictCause::Changed => "conflict: changed page",
            ConflictCause::Reserved => "conflict: reserved page",
            ConflictCause::UnknownHistory => "conflict: unknown history",
            ConflictCause::ForeignPosition => "conflict: foreign position",
        });
        let changed_pages =
            find_changed_pages(batch, &self.by_batch[batch], conflict.position, log);
        assert!(
            conflict.cause != ConflictCause::Changed
                || conflict.pages.iter().any(|page_id| changed_pages.contains(page_id)),
            "{conflict:?} names no changed page"
        );
    }

    pub fn check_final_log(&self, world: &mut World, log: &LogChecker) {
        for batch in log.iterate_batches_after(Position(0)) {
            let Some(condition) = self.by_batch.get(batch.records) else { continue };
            let pages = find_changed_pages(batch.records, condition, batch.start, log);
            assert!(
                pages.is_empty(),
                "not serializable: the batch at {} is saved, but {pages:?} changed after {}",
                batch.start,
                condition.unchanged_since
            );
            world.count_occurrence("saved conditional append");
        }
    }
}

/// Returns the pages that `condition` checks for `batch`, and that break it in the log up to `end`.
fn find_changed_pages(
    batch: &[u8],
    condition: &Condition,
    end: Position,
    log: &LogChecker,
) -> Vec<PageId> {
    let written_pages = list_changes(Position(0), batch).into_iter().map(|(_, page_id)| page_id);
    let mut checked_pages =
        Vec::from_iter(written_pages.filter(|id| !condition.unchecked_pages.contains(id)));
    checked_pages.extend(&condition.read_pages);
    (log.iterate_batches_after(condition.unchanged_since))
        .take_while(|earlier| earlier.start < end)
        .flat_map(|earlier| list_changes(earlier.start, earlier.records))
        .filter(|(position, id)| {
            *position > condition.unchanged_since && checked_pages.contains(id)
        })
        .map(|(_, page_id)| page_id)
        .collect()
}

/// Lists each page that `batch` writes or truncates, with the position of that change.
fn list_changes(start: Position, batch: &[u8]) -> Vec<(Position, PageId)> {
    let mut changes = ChangeList(Vec::new());
    NativeFormat::default().split_batch(start, batch, &mut changes).expect("the batch is valid");
    changes.0
}

struct ChangeList(Vec<(Position, PageId)>);

impl RecordSink for ChangeList {
    fn push_record(&mut self, page_id: PageId, position: Position, _: &[&[u8]]) {
        self.0.push((position, page_id));
    }

    fn push_truncation(&mut self, position: Position, truncation: Truncation) {
        let page_ids = (0..FILE_COUNT)
            .flat_map(|file| (0..BLOCK_COUNT).map(move |block| PageId::new(file, block)));
        self.0.extend(page_ids.filter(|id| truncation.removes_page(*id)).map(|id| (position, id)));
    }
}
