//! The archive and the end of the log, as one history of the log has them.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use surgepage_archive::{
    Archive, ArchiveError, PageReader, ReaderOptions, SEGMENT_BYTES, SortedLog,
};
use surgepage_format::Position;
use surgepage_protocol::control::log::GetReplicaStatus;
use surgepage_protocol::lineage::{ANY_EPOCH, Lineage};
use surgepage_protocol::shard::ShardSet;
use surgepage_protocol::{Epoch, ServiceError};
use tokio::sync::Mutex;
use tokio::task::spawn_local;
use tokio::time::Instant;

use super::log_tail::LogTail;
use super::{Service, list_shards};
use crate::memory::make_room;
use crate::transfer::TransferError;

/// The caches take this part of the stores' memory, within [`CACHE_BYTES_RANGE`].
const STORE_BYTES_PER_CACHE_BYTE: u64 = 4;
const CACHE_BYTES_RANGE: (u64, u64) = (8 << 20, 2 << 30);

/// The first reads can fill this much of the caches faster than the page caches shrink by themselves.
const MAX_SUDDEN_BYTES: u64 = 32 << 20;

const RUNS_IN_FLIGHT: usize = 64;

/// One segment is downloaded at a time for each of these bytes of the caches.
const CACHE_BYTES_PER_SEGMENT: u64 = 3 * SEGMENT_BYTES;
const MAX_SEGMENTS_IN_FLIGHT: u64 = 4;

/// How often the page caches are shrunk again while reads continue. They grow back more slowly.
const MEMORY_REQUEST_INTERVAL: Duration = Duration::from_secs(5);

/// How old the archived end may be when a read is past it.
const MAX_STATUS_AGE: Duration = Duration::from_secs(1);

pub(super) struct Session {
    pub reader: PageReader,
    lineage: RefCell<Lineage>,
    /// The leader of `lineage` has verified the archive up to here.
    archived: Cell<Position>,
    status_time: Cell<Instant>,
    tail: Mutex<Option<LogTail>>,
    /// Whether the archive may have been replaced.
    has_failed: Cell<bool>,
}

/// What a read at `position` needs.
pub(super) struct ReadView {
    pub session: Rc<Session>,
    pub position: Position,
    /// The log after the archive's, if `position` is there.
    pub tail: Vec<Arc<SortedLog>>,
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

    pub async fn convert_error(&self, error: ArchiveError, requested: Position) -> ServiceError {
        if let ArchiveError::Expired { .. } | ArchiveError::NoSnapshot { .. } = error {
            return match self.reader.find_oldest_position(requested).await {
                Ok(oldest_readable) => ServiceError::TooOld { requested, oldest_readable },
                Err(error) => {
                    // A new leader reports an early archived end, where the tail may have started.
                    self.tail.lock().await.take();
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
    fn get_cache_bytes(&self) -> u64 {
        let store_bytes = self.server.memory.store_bytes * self.server.workers.len() as u64;
        (store_bytes / STORE_BYTES_PER_CACHE_BYTE).clamp(CACHE_BYTES_RANGE.0, CACHE_BYTES_RANGE.1)
    }

    fn count_segments_in_flight(&self) -> u64 {
        (self.get_cache_bytes() / CACHE_BYTES_PER_SEGMENT).clamp(1, MAX_SEGMENTS_IN_FLIGHT)
    }

    /// Shrinks the page caches while a read's first requests are in flight.
    fn request_memory(&self) {
        if self
            .memory_request_time
            .get()
            .is_none_or(|time| time.elapsed() >= MEMORY_REQUEST_INTERVAL)
        {
            self.memory_request_time.set(Some(Instant::now()));
            // A segment is in memory twice while it is decompressed.
            let byte_count = self.get_cache_bytes().min(MAX_SUDDEN_BYTES)
                + self.count_segments_in_flight() * 2 * SEGMENT_BYTES;
            let server = self.server.clone();
            spawn_local(async move { make_room(&server.own_config, byte_count).await });
        }
    }

    /// Prepares a read of `shards` at `position` of the log that has `history_key`.
    pub(super) async fn open_view(
        &self,
        position: Position,
        history_key: Epoch,
        wait_timeout: Duration,
        shards: &ShardSet,
    ) -> Result<ReadView, ServiceError> {
        self.request_memory();
        let wait_timeout = wait_timeout.min(self.server.config.position_wait_timeout);
        let session =
            self.get_session(position, history_key).await.map_err(ServiceError::unavailable)?;
        if !session.includes_history(history_key) {
            let reason = format!("the log is not in epoch or history {history_key}");
            return Err(ServiceError::unavailable(reason));
        }
        let archived = session.archived.get();
        if position <= archived {
            return Ok(ReadView { session, position, tail: Vec::new() });
        }
        let deadline = Instant::now() + wait_timeout;
        loop {
            // Reads of earlier positions get the lock between two frames.
            let mut guard = session.tail.lock().await;
            guard.take_if(|tail| !tail.can_continue(archived, shards));
            let tail = guard.get_or_insert_with(|| {
                let map = self.server.cluster.shard_map.borrow().clone();
                let mut own_shards =
                    list_shards(&map, |copy| copy.server == self.server.own_config.id);
                own_shards.0.extend(&shards.0);
                let history_key = session.lineage.borrow().get_history_key();
                LogTail::start(&self.client, archived, own_shards, history_key)
            });
            if tail.get_end() >= position {
                let tail = tail.list_parts();
                drop(guard);
                return Ok(ReadView { session, position, tail });
            }
            let max_bytes = self.get_cache_bytes() as usize / 2;
            match tail.read_frames(position, session.archived.get(), max_bytes).await {
                Ok(true) if Instant::now() >= deadline && tail.get_end() < position => {
                    return Err(ServiceError::NotYetReceived {
                        requested: position,
                        received: tail.get_end(),
                    });
                }
                Ok(_) => {}
                Err(error) => {
                    guard.take();
                    return Err(error);
                }
            }
        }
    }

    async fn get_session(
        &self,
        position: Position,
        history_key: Epoch,
    ) -> Result<Rc<Session>, TransferError> {
        let mut current = self.session.lock().await;
        if let Some(session) =
            current.as_ref().filter(|session| session.is_current_for(position, history_key))
        {
            return Ok(session.clone());
        }
        let previous = current.clone();
        drop(current);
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
        current = self.session.lock().await;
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
            cache_bytes: self.get_cache_bytes(),
            runs_in_flight: RUNS_IN_FLIGHT,
            segments_in_flight: self.count_segments_in_flight() as usize,
        };
        Session {
            reader: PageReader::new(archive, options),
            lineage: RefCell::default(),
            archived: self.server.config.start_position.into(),
            status_time: Instant::now().into(),
            tail: Mutex::default(),
            has_failed: false.into(),
        }
    }
}
