//! The archive and the end of the log, as one history of the log has them.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use surgepage_archive::{Archive, ArchiveError, PageReader, ReaderOptions};
use surgepage_format::Position;
use surgepage_protocol::control::log::GetReplicaStatus;
use surgepage_protocol::lineage::{ANY_EPOCH, Lineage};
use surgepage_protocol::shard::ShardSet;
use surgepage_protocol::{Epoch, ServiceError};
use tokio::time::Instant;

use super::log_tail::{LogTail, TailLimit, TailMemory, TailParts};
use super::{Service, list_shards};
use crate::transfer::TransferError;

const RUNS_IN_FLIGHT: usize = 64;

/// How old the archived end may be when a read is past it.
const MAX_STATUS_AGE: Duration = Duration::from_millis(250);

pub(super) struct Session {
    pub reader: PageReader,
    lineage: RefCell<Lineage>,
    /// The leader of `lineage` has verified the archive up to here.
    archived: Cell<Position>,
    status_time: Cell<Instant>,
    tail: RefCell<Option<Rc<LogTail>>>,
    /// Whether the archive may have been replaced.
    has_failed: Cell<bool>,
}

/// The state of the log that a request asks for.
#[derive(Clone, Copy)]
pub(super) struct ReadTarget {
    pub position: Position,
    pub history_key: Epoch,
    /// How long to wait for `position`, at most the cluster's `position_wait_timeout`.
    pub wait_timeout: Duration,
}

impl Session {
    fn includes_history(&self, history_key: Epoch) -> bool {
        history_key == ANY_EPOCH || self.lineage.borrow().includes_history(history_key)
    }

    /// No later history lacks an archived position, so a read of one needs no leader.
    fn is_current_for(&self, position: Position, history_key: Epoch) -> bool {
        !self.has_failed.get()
            && self.includes_history(history_key)
            && (position <= self.archived.get()
                || self.status_time.get().elapsed() < MAX_STATUS_AGE)
    }

    /// Returns the log of `shards` from an archived position to `position`, if it has been read.
    fn find_tail(&self, position: Position, shards: &ShardSet) -> Option<TailParts> {
        if position <= self.archived.get() {
            return Some(TailParts::default());
        }
        self.tail.borrow().as_ref()?.find_parts(position, shards)
    }

    /// Shrinks the tail towards `max_bytes`, as far as it is archived.
    pub fn drop_excess_tail(&self, memory: &TailMemory, max_bytes: u64) {
        if let Some(tail) = &*self.tail.borrow() {
            tail.drop_archived_parts(self.archived.get(), memory, max_bytes);
        }
    }

    pub async fn convert_error(&self, error: ArchiveError, requested: Position) -> ServiceError {
        if let ArchiveError::Expired { .. } | ArchiveError::NoSnapshot { .. } = error {
            return match self.reader.find_oldest_position(requested).await {
                Ok(oldest_readable) => ServiceError::TooOld { requested, oldest_readable },
                Err(error) => {
                    // A new leader reports an early archived end, where the tail may have started.
                    self.tail.take();
                    ServiceError::unavailable(error)
                }
            };
        }
        if error.is_outage() || self.reader.get_archive().check_identity().await.is_err() {
            self.has_failed.set(true);
            return ServiceError::unavailable(error);
        }
        ServiceError::corrupt(error)
    }
}

impl Service {
    /// Returns a session that can read `shards` at `target`.
    pub(super) async fn wait_for_position(
        &self,
        ReadTarget { position, history_key, wait_timeout }: ReadTarget,
        shards: &ShardSet,
    ) -> Result<Rc<Session>, ServiceError> {
        self.last_read_time.set(Instant::now());
        self.budget.request_memory(&self.server);
        let (wait_timeout, mut deadline) =
            (wait_timeout.min(self.server.config.position_wait_timeout), None);
        let mut reached_limit = None;
        loop {
            let session = self.get_session(position, history_key).await?;
            if !session.includes_history(history_key) {
                let reason = format!("the log is not in epoch or history {history_key}");
                return Err(ServiceError::unavailable(reason));
            } else if session.find_tail(position, shards).is_some() {
                return Ok(session);
            }
            let (archived, max_bytes) = (session.archived.get(), self.budget.get_tail_bytes());
            let tail = self.open_tail(&session, shards);
            let is_due = Instant::now() >= *deadline.get_or_insert(Instant::now() + wait_timeout);
            match reached_limit.filter(|_| is_due) {
                Some(TailLimit::SavedEnd) => {
                    let received = tail.get_end();
                    return Err(ServiceError::NotYetReceived { requested: position, received });
                }
                Some(TailLimit::Memory) => {
                    return Err(ServiceError::unavailable(format!(
                        "the log after position {archived} is not archived, and exceeds {max_bytes} bytes"
                    )));
                }
                None => {}
            }
            let step = tail.advance(position, archived, (&self.tail_memory, max_bytes));
            reached_limit = Box::pin(step).await?;
        }
    }

    /// Returns the log of `shards` from an archived position to `target`. `session` must be from
    /// [`Self::wait_for_position`] for `target`, and may be replaced.
    pub(super) async fn get_tail(
        &self,
        session: &mut Rc<Session>,
        target: ReadTarget,
        shards: &ShardSet,
    ) -> Result<TailParts, ServiceError> {
        loop {
            if let Some(tail) = session.find_tail(target.position, shards) {
                return Ok(tail);
            }
            *session = Box::pin(self.wait_for_position(target, shards)).await?;
        }
    }

    /// Returns the tail of `session`, or replaces one that cannot continue for `shards`.
    fn open_tail(&self, session: &Session, shards: &ShardSet) -> Rc<LogTail> {
        let (current, archived) = (&mut *session.tail.borrow_mut(), session.archived.get());
        if let Some(tail) = current.as_ref().filter(|tail| tail.can_continue(archived, shards)) {
            return tail.clone();
        }
        let map = self.server.cluster.shard_map.borrow().clone();
        let mut tail_shards = list_shards(&map, |copy| copy.server == self.server.own_config.id);
        tail_shards.0.extend(&shards.0);
        // Reads of different foreign shards must not replace each other's tail for ever.
        tail_shards.0.extend(current.iter().flat_map(|tail| &tail.shards.0));
        let history_key = session.lineage.borrow().get_history_key();
        current
            .insert(LogTail::start(&self.client, archived, tail_shards, history_key).into())
            .clone()
    }

    /// Concurrent callers share one update of the session, and its failure.
    async fn get_session(
        &self,
        position: Position,
        history_key: Epoch,
    ) -> Result<Rc<Session>, ServiceError> {
        let find_session = || {
            self.session
                .borrow()
                .clone()
                .filter(|session| session.is_current_for(position, history_key))
        };
        if let Some(session) = find_session() {
            return Ok(session);
        }
        let start_time = Instant::now();
        let mut last_failure = self.session_update.lock().await;
        if let Some(session) = find_session() {
            return Ok(session);
        } else if let Some((_, error)) =
            last_failure.as_ref().filter(|(time, _)| *time > start_time)
        {
            return Err(error.clone());
        }
        let result =
            Box::pin(self.update_session(history_key)).await.map_err(ServiceError::unavailable);
        result.inspect_err(|error| *last_failure = Some((Instant::now(), error.clone())))
    }

    async fn update_session(&self, history_key: Epoch) -> Result<Rc<Session>, TransferError> {
        let previous = self.session.borrow().clone();
        let open_archive = async {
            match previous.as_ref().filter(|session| !session.has_failed.get()) {
                Some(session) => Ok(session.reader.get_archive().clone()),
                None => Ok::<_, TransferError>(Archive::open_read_only(&self.server.config).await?),
            }
        };
        let (archive, status) = tokio::try_join!(open_archive, async {
            Ok(self.client.call_leader(&GetReplicaStatus {}).await?)
        })?;
        let archived = archive.get_verified_end(&status).inspect_err(|_| {
            previous.iter().for_each(|session| session.has_failed.set(true));
        })?;
        // The archived end and the lineage must be those of one leader.
        let known_lineage = previous.as_ref().map(|session| session.lineage.borrow().clone());
        let is_current = |lineage: &Lineage| {
            lineage.get_newest_origin().is_some_and(|origin| origin.term == status.term)
                && (history_key == ANY_EPOCH || lineage.includes_history(history_key))
        };
        let lineage = match known_lineage.filter(is_current) {
            Some(lineage) => lineage,
            None => self.client.get_lineage().await?,
        };
        if lineage.get_newest_origin().is_none_or(|origin| origin.term != status.term) {
            return Err(ServiceError::unavailable("the log's leader has changed").into());
        }
        let mut current = self.session.borrow_mut();
        let is_same_history = |session: &Rc<Session>| {
            session.reader.get_archive().get_id() == archive.get_id()
                && session.lineage.borrow().get_history_key() == lineage.get_history_key()
        };
        let session = match current.take().filter(is_same_history) {
            Some(session) => session,
            None => Rc::new(self.create_session(archive)),
        };
        session.lineage.replace(lineage);
        session.archived.set(session.archived.get().max(archived));
        session.status_time.set(Instant::now());
        session.has_failed.set(false);
        Ok(current.insert(session).clone())
    }

    fn create_session(&self, archive: Archive) -> Session {
        let options = ReaderOptions {
            format: self.server.format.clone(),
            cache_bytes: self.budget.get_cache_bytes(),
            runs_in_flight: RUNS_IN_FLIGHT,
            segments_in_flight: self.budget.segments_in_flight as usize,
        };
        Session {
            reader: PageReader::new(archive, options),
            lineage: RefCell::default(),
            archived: self.server.config.start_position.into(),
            status_time: Instant::now().into(),
            tail: RefCell::default(),
            has_failed: false.into(),
        }
    }
}
