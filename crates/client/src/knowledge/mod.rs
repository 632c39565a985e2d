//! What a client knows about the log: its epoch and the addresses of its replicas.

mod addresses;
mod epoch;

use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use surgepage_config::ClusterConfig;
use surgepage_protocol::control::discovery::MAX_POLL_INTERVAL;
use tokio::sync::watch;
use tokio::time::Instant;

use self::addresses::AddressTable;
use self::epoch::EpochLease;
pub(crate) use self::epoch::find_majority_epoch;

/// A reader polls often enough that its epoch lease outlasts a failed poll. So does a writer, which
/// must show a loss within the second that a leader without proven disks waits for evidence.
pub(crate) const READER_POLL_INTERVAL: Duration = Duration::from_millis(300);

/// What a client and its siblings know about the log.
pub(crate) struct LogKnowledge {
    pub epoch: EpochLease,
    pub addresses: Arc<AddressTable>,
    pub has_reader: AtomicBool,
    /// Changes with the history id that a majority confirms. Each writer's session has a receiver.
    pub history_changes: watch::Sender<()>,
    /// Whether a replica has reported a read cap on any name.
    pub has_read_caps: AtomicBool,
    /// The start of the last completed poll.
    pub poll_time: Mutex<Option<Instant>>,
}

impl LogKnowledge {
    pub fn new(config: &ClusterConfig, address_path: Option<PathBuf>) -> Self {
        Self {
            epoch: EpochLease::new(Instant::now()),
            addresses: AddressTable::new(config, address_path).into(),
            has_reader: false.into(),
            history_changes: watch::Sender::default(),
            has_read_caps: false.into(),
            poll_time: None.into(),
        }
    }

    /// Runs `update`, and notifies `history_changes` if it has changed the history id.
    pub fn update_history(&self, update: impl FnOnce(&EpochLease)) {
        let previous_history_id = self.epoch.get_history_id();
        update(&self.epoch);
        if self.epoch.get_history_id() != previous_history_id {
            self.history_changes.send_replace(());
        }
    }

    pub fn compute_poll_delay(&self) -> Duration {
        let is_active = self.has_reader.load(Relaxed) || self.history_changes.receiver_count() > 0;
        let interval = if is_active { READER_POLL_INTERVAL } else { MAX_POLL_INTERVAL };
        let poll_time = *self.poll_time.lock().expect("no holder panics");
        poll_time.map_or(Duration::ZERO, |time| interval.saturating_sub(time.elapsed()))
    }
}
