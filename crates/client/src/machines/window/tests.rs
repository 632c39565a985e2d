//! The window against a model of the log leader, on a network that loses and delays connections.

use surgepage_format::Position;
use tokio::sync::oneshot;

use super::*;

impl OutcomeSink for oneshot::Sender<Outcome> {
    fn send_outcome(self, outcome: Outcome) {
        assert!(self.send(outcome).is_ok(), "the receiver was dropped");
    }
}

/// A batch is its index in `outcomes`, and takes one position.
struct Simulation {
    random: fastrand::Rng,
    window: Window<oneshot::Sender<Outcome>>,
    outcomes: Vec<oneshot::Receiver<Outcome>>,
    requests: VecDeque<Append>,
    replies: VecDeque<(u64, Result<Appended, ServiceError>)>,
    /// The requests of lost connections, which may still reach the leader.
    stale_requests: Vec<Append>,
    log: Vec<u8>,
}

impl Simulation {
    fn submit_batch(&mut self) {
        let (sink, receiver) = oneshot::channel();
        let expected_start = Position(self.log.len() as u64 + self.random.u64(..3));
        self.window.push_submission(Submission {
            batch: vec![self.outcomes.len() as u8].into(),
            expected_start: (self.random.u8(..8) == 0).then_some(expected_start),
            condition: None,
            observed_refusal_count: self.window.refusal_count,
            sink,
        });
        self.outcomes.push(receiver);
    }

    fn answer_append(&mut self, append: &Append) -> Result<Appended, ServiceError> {
        let log_end = Position(self.log.len() as u64);
        if append.sequence > log_end.0 + 1 {
            return Err(ServiceError::OutOfSequence { expected_sequence: log_end.0 + 1 });
        } else if append.sequence > log_end.0 {
            if self.random.u8(..6) == 0 {
                return Err(ServiceError::Pushback {
                    retry_after_micros: 0,
                    reason: String::new(),
                });
            }
            if let Some(expected_start) = append.expected_start.filter(|start| *start != log_end) {
                return Err(ServiceError::PositionMismatch { expected_start, log_end });
            }
            self.log.push(append.batch[0]);
        }
        Ok(Appended { start: Position(append.sequence - 1), end: Position(append.sequence) })
    }

    fn run_step(&mut self, has_faults: bool) {
        if self.window.needs_rewind() {
            self.window.rewind();
        }
        self.requests.extend(self.window.take_next_append());
        match self.random.u8(..40) {
            0 if has_faults => {
                self.stale_requests.extend(self.requests.drain(..));
                self.replies.clear();
                self.window.handle_connection_loss();
            }
            1..4 if !self.stale_requests.is_empty() => {
                let append =
                    self.stale_requests.remove(self.random.usize(..self.stale_requests.len()));
                let _ = self.answer_append(&append);
            }
            4..10 if has_faults => self.submit_batch(),
            10..25 if let Some(append) = self.requests.pop_front() => {
                let reply = self.answer_append(&append);
                self.replies.push_back((append.sequence, reply));
            }
            25.. if let Some((sequence, reply)) = self.replies.remove(self.random.usize(..2)) => {
                self.window.handle_reply(sequence, reply).unwrap();
            }
            _ => {}
        }
    }
}

#[test]
fn log_holds_exactly_the_batches_reported_as_saved_in_order() {
    let (mut saved_count, mut failed_count) = (0, 0);
    for seed in 0..3000 {
        let mut simulation = Simulation {
            random: fastrand::Rng::with_seed(seed),
            window: Window::new(WriterId(1)),
            outcomes: Vec::new(),
            requests: VecDeque::new(),
            replies: VecDeque::new(),
            stale_requests: Vec::new(),
            log: Vec::new(),
        };
        (0..3000).for_each(|step| simulation.run_step(step < 300));
        let mut expected_log = Vec::new();
        for (index, receiver) in (0..).zip(&mut simulation.outcomes) {
            match receiver.try_recv().expect("every batch has an outcome").result {
                Ok(appended) => {
                    expected_log.push(index);
                    assert_eq!(appended.end.0, expected_log.len() as u64, "seed {seed}");
                }
                Err(_) => failed_count += 1,
            }
        }
        assert_eq!(simulation.log, expected_log, "seed {seed}");
        saved_count += expected_log.len();
    }
    assert!(saved_count > 10_000 && failed_count > 10_000, "{saved_count} and {failed_count}");
}

#[test]
fn pushback_resends_the_batches_that_a_truncation_would_exempt() {
    for (batch_sizes, expected_count) in [
        (&[30, 30][..], 2),
        (&[13_000, 329_000, 30, 300_000], 3),
        (&[1 << 20, 30, 30], 2),
        (&[2 << 20, 30], 1),
    ] {
        let mut window = Window::new(WriterId(1));
        for &byte_count in batch_sizes {
            window.push_submission(Submission {
                batch: vec![0; byte_count].into(),
                expected_start: None,
                condition: None,
                observed_refusal_count: 0,
                sink: oneshot::channel().0,
            });
        }
        let sequence = window.take_next_append().unwrap().sequence;
        let error = ServiceError::Pushback { retry_after_micros: 0, reason: String::new() };
        window.handle_reply(sequence, Err(error)).unwrap();
        window.rewind();
        let sent_count = std::iter::from_fn(|| window.take_next_append()).count();
        assert_eq!(sent_count, expected_count, "{batch_sizes:?}");
    }
}
