//! Replay that takes its versions from another copy.

use surgepage_format::{PageId, Position};
use surgepage_store::{ReadKind, VersionRequest};

use super::{RandomRun, run_seeds};
use crate::harness::Harness;

impl Harness {
    /// Answers `request` as a peer whose versions are up to `max_record_count` records older.
    fn answer_request(&mut self, mut request: VersionRequest, max_record_count: usize) {
        for end in request.positions.clone() {
            let record_count = self.random.usize(..=max_record_count);
            let interval = self.log.get_interval(request.page_id, end, record_count);
            self.store.install_requested_version(&mut request, end, interval);
        }
        self.store.finish_version_request(request);
    }

    /// Returns whether the store already copied versions, which a reopened one does not.
    fn enable_copying(&mut self) -> bool {
        let mut was_enabled = false;
        self.store.update_policy(|policy| {
            was_enabled = std::mem::replace(&mut policy.copies_versions, true)
        });
        was_enabled
    }
}

#[test]
fn late_and_failed_replies_give_no_wrong_page() {
    run_seeds(|seed| {
        let (mut run, mut requests) = (RandomRun::new(seed, [2, 5, 40, 100]), Vec::new());
        let mut has_copied_version = false;
        for step in 0..6000 {
            if step % 1000 == 0 {
                run.start_phase();
            }
            let (page_id, harness) = (run.choose_page(), &mut run.harness);
            if !harness.enable_copying() {
                requests.clear();
            }
            requests.extend(harness.store.poll_version_request());
            match (harness.random.u8(..100), harness.random.choice(0..requests.len())) {
                (..15, _) => harness.log.append_synthetic_record(page_id, 2, 1 + step as u8 % 20),
                (15, Some(index)) => harness.store.finish_version_request(requests.remove(index)),
                (..25, Some(index)) => harness.answer_request(requests.remove(index), 3),
                _ => {}
            }
            has_copied_version |= harness.store.get_counters().versions_copied > 0;
            run.run_action();
        }
        let harness = &mut run.harness;
        if !harness.enable_copying() {
            requests.clear();
        }
        requests.extend(std::iter::from_fn(|| harness.store.poll_version_request()));
        harness.store.update_policy(|policy| policy.copies_versions = false);
        requests.into_iter().for_each(|request| harness.answer_request(request, 3));
        harness.failing_read_count = 0;
        harness.store.resume_suspended_replay();
        harness.run_until_idle(Position::MAX);
        harness.store.assert_invariants();
        assert_eq!(harness.store.get_replayed_position(), harness.store.get_positions().received);
        run.check_errors();
        assert!(has_copied_version && run.harness.replies.checked_count > 0);
    });
}

#[test]
fn copied_versions_replace_the_redo_and_keep_old_positions_cheap() {
    let (mut harness, page_id) = (Harness::new(1, 64 << 20), PageId::new(1, 0));
    harness.enable_copying();
    let positions = Vec::from_iter((0..2000).map(|_| {
        harness.log.append_synthetic_record(page_id, 100, 10);
        harness.log.end
    }));
    harness.ingest_frame(usize::MAX);
    harness.run_until_idle(Position::MAX);
    while let Some(request) = harness.store.poll_version_request() {
        harness.answer_request(request, 2);
        harness.run_until_idle(Position::MAX);
    }
    assert_eq!(harness.store.get_replayed_position(), harness.log.end);
    assert!(harness.store.get_counters().records_replayed <= 2);
    for position in positions {
        let earlier_cost_nanos = harness.store.get_counters().read_cost_nanos;
        harness.start_read(page_id, position, ReadKind::Scrub);
        harness.run_until_idle(Position(0));
        assert!(harness.store.get_counters().read_cost_nanos - earlier_cost_nanos < 750_000);
    }
    assert_eq!(harness.replies.checked_count, 2000);
}

#[test]
fn cheap_records_are_replayed_without_a_request() {
    let mut harness = Harness::new(1, 64 << 20);
    harness.enable_copying();
    harness.append_uniform_records(2, 5000);
    harness.apply_everything();
    assert!(harness.store.poll_version_request().is_none());
}
