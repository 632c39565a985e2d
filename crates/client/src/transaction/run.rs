//! The attempts of one transaction.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use surgepage_format::Position;
use surgepage_protocol::ServiceError;
use surgepage_protocol::condition::{Condition, MAX_CONDITION_PAGES, Priority};
use surgepage_protocol::control::log::{GetSavedPosition, SavedPosition};
use tokio::runtime::Handle;
use tokio::time::{Instant, sleep, timeout_at};

use super::session::TransactionSession;
use super::{Accesses, Attempt, Transaction};
use crate::machines::{Retry, RetryPolicy};
use crate::writer::AdmittedBy;
use crate::{Client, ClientError};

/// A transaction that begins this soon after the client's last commit reads at that position, which
/// saves a commit's time. The leader then checks its reads, also if it writes nothing.
const MAX_SNAPSHOT_AGE: Duration = Duration::from_millis(1);

/// A transaction fails once this many of its sessions have ended without its commit. The leader closes
/// every session that sends a batch whose new pages do not fit in an index.
const MAX_ENDED_SESSIONS: u32 = 3;

#[derive(Default)]
pub(crate) struct TransactionWriter {
    session: TransactionSession,
    last_commit: Mutex<Option<(SavedPosition, Instant)>>,
    /// Whether a function has asked for its position. The leader cannot check what it reads there
    /// through the client, so the client then uses no [`Snapshot::Recent`].
    pub(super) is_position_exposed: AtomicBool,
}

impl Client {
    /// Ends the session of [`Self::run_transaction`], if it has one. Dropping the client and its
    /// clones does the same in the background. A later transaction opens another.
    pub async fn close_transaction_writer(&self) -> Result<(), ClientError> {
        self.transactions.session.close_writer().await
    }

    /// Returns a handle whose transactions commit on `runtime`, wherever their attempts run.
    pub(crate) fn with_commit_runtime(self, runtime: Handle) -> Self {
        let session = TransactionSession::with_host(self.clone(), runtime);
        Self { transactions: Arc::new(TransactionWriter { session, ..Default::default() }), ..self }
    }
}

/// The steps of [`Client::run_transaction`], for a caller that cannot pass it a function.
pub struct TransactionRun {
    client: Client,
    policy: RetryPolicy,
    priority: Option<Priority>,
    next_snapshot: Snapshot,
    attempt: Option<OpenAttempt>,
    ended_session_count: u32,
}

#[derive(Clone, Copy)]
enum Snapshot {
    /// It has every commit that was acknowledged before the transaction began.
    Current(SavedPosition),
    /// It may lack some of those.
    Recent(SavedPosition),
    /// The end of the saved log, after a delay.
    Delayed(Duration),
}

struct OpenAttempt {
    transaction: Transaction,
    is_current: bool,
    start_time: Instant,
}

impl TransactionRun {
    /// Begins a transaction.
    pub fn new(client: &Client) -> Self {
        let last_commit = *client.transactions.last_commit.lock().expect("no holder panics");
        let is_position_exposed = client.transactions.is_position_exposed.load(Relaxed);
        let next_snapshot = match last_commit.filter(|_| !is_position_exposed) {
            Some((saved, time)) if time.elapsed() < MAX_SNAPSHOT_AGE => Snapshot::Recent(saved),
            _ => Snapshot::Delayed(Duration::ZERO),
        };
        let (policy, priority, attempt, ended_session_count) = Default::default();
        Self {
            client: client.clone(),
            policy,
            priority,
            next_snapshot,
            attempt,
            ended_session_count,
        }
    }

    /// Returns how many attempts were refused.
    pub fn get_conflict_count(&self) -> u32 {
        self.policy.get_conflict_count()
    }

    /// Waits until the next attempt is due, and returns it.
    pub async fn start_attempt(&mut self) -> Result<Transaction, ClientError> {
        let snapshot =
            std::mem::replace(&mut self.next_snapshot, Snapshot::Delayed(Duration::ZERO));
        let SavedPosition { position, epoch } = match snapshot {
            Snapshot::Current(saved) | Snapshot::Recent(saved) => saved,
            Snapshot::Delayed(delay) => {
                if !delay.is_zero() {
                    sleep(delay).await;
                }
                let saved = Box::pin(self.client.call_leader(&GetSavedPosition {})).await?;
                self.client.shared.log_service.observe_epoch(saved.epoch)?;
                saved
            }
        };
        // The generator of `fastrand` would repeat after a fork, but not with this value.
        let id = self.client.shared.reporter_id ^ fastrand::u64(..);
        self.priority.get_or_insert(Priority { first_position: position, id });
        let (client, accesses) = (self.client.clone(), Mutex::new(Some(Accesses::default())));
        let transaction = Transaction(Arc::new(Attempt { client, position, epoch, accesses }));
        self.attempt = Some(OpenAttempt {
            transaction: transaction.clone(),
            is_current: !matches!(snapshot, Snapshot::Recent(_)),
            start_time: Instant::now(),
        });
        Ok(transaction)
    }

    /// Ends the attempt, and saves its records if `should_commit`. Returns the transaction's
    /// position, or `None` if it needs another attempt. That can also follow without
    /// `should_commit`, since the reason to give up may have come from outdated pages.
    pub async fn finish_attempt(
        &mut self,
        should_commit: bool,
    ) -> Result<Option<Position>, ClientError> {
        let OpenAttempt { transaction, is_current, start_time } = (self.attempt.take())
            .ok_or_else(|| ServiceError::invalid("the transaction has no open attempt"))?;
        let accesses = transaction.0.accesses.lock().expect("no holder panics").take();
        let Accesses { batch, read_pages, unchecked_pages, .. } = accesses.unwrap_or_default();
        let batch = if should_commit { batch } else { Vec::new() };
        let lease = &self.client.shared.log_service.knowledge.epoch;
        lease.check_pin()?;
        let Attempt { position, epoch, .. } = *transaction.0;
        let transactions = &self.client.transactions;
        if lease.get_epoch() != epoch
            || (!is_current && transactions.is_position_exposed.load(Relaxed))
        {
            return Ok(None);
        } else if batch.is_empty() && (is_current || (read_pages.is_empty() && !should_commit)) {
            return Ok(Some(position));
        } else if batch.is_empty() && read_pages.len() > MAX_CONDITION_PAGES {
            return Ok(None);
        }
        let condition = Condition {
            priority: self.priority.expect("an attempt has set it"),
            reservation_time: self.policy.get_reservation_time(start_time.elapsed()),
            read_pages: Vec::from_iter(read_pages),
            unchecked_pages: Vec::from_iter(unchecked_pages.into_iter().filter(|_| should_commit)),
            ..Condition::new(epoch, position)
        };
        let deadline = Instant::now() + self.client.timeout;
        let writer = transactions.session.get_writer(&self.client).await?;
        let has_records = !batch.is_empty();
        let submit = writer.submit_batch(batch.into(), None, Some(condition), AdmittedBy::AnyTask);
        let append = async { submit.await?.await };
        let result = match has_records {
            true => append.await,
            false => (timeout_at(deadline, append).await)
                .unwrap_or(Err(ClientError::Timeout { timeout: self.client.timeout })),
        };
        match result {
            Ok(appended) => {
                let commit = (SavedPosition { position: appended.end, epoch }, Instant::now());
                *transactions.last_commit.lock().expect("no holder panics") =
                    has_records.then_some(commit);
                Ok(Some(appended.end))
            }
            Err(ClientError::Service(ServiceError::Conflict(conflict))) => {
                let saved = SavedPosition { position: conflict.position, epoch };
                let (duration, random) = (start_time.elapsed(), fastrand::f64());
                self.next_snapshot = match self.policy.handle_conflict(&conflict, duration, random)
                {
                    Retry::AtOnce => Snapshot::Current(saved),
                    Retry::After(delay) => Snapshot::Delayed(delay),
                    Retry::Never => return Err(ServiceError::Conflict(conflict).into()),
                };
                Ok(None)
            }
            // Another transaction's batch was invalid.
            Err(ClientError::Aborted { .. }) => Ok(None),
            Err(
                error @ (ClientError::Service(ServiceError::Fenced { .. })
                | ClientError::OutcomeUnknown { .. }),
            ) => {
                // While an exclusive writer is open, the next attempt fails to open a session.
                transactions.session.discard_writer(&writer);
                let may_be_saved =
                    has_records && matches!(error, ClientError::OutcomeUnknown { .. });
                self.ended_session_count += 1;
                match may_be_saved || self.ended_session_count >= MAX_ENDED_SESSIONS {
                    true => Err(error),
                    false => Ok(None),
                }
            }
            Err(error) => Err(error),
        }
    }
}
