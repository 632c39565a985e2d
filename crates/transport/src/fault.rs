//! The process-wide state of faults that tests inject.

use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use surgepage_protocol::ServiceError;
use surgepage_protocol::config::ClusterConfig;
use surgepage_protocol::control::node::{InjectFault, InjectedFault};

static EPOCH: LazyLock<Instant> = LazyLock::new(Instant::now);
static PARTITION: FaultDeadline = FaultDeadline(AtomicU64::new(0));
static SLOW_DISK: FaultDeadline = FaultDeadline(AtomicU64::new(0));
static FULL_DISK: FaultDeadline = FaultDeadline(AtomicU64::new(0));
static FAILED_SYNC: FaultDeadline = FaultDeadline(AtomicU64::new(0));
static DISK_DELAY_MICROS: AtomicU64 = AtomicU64::new(0);

/// The end of a fault in microseconds since [`EPOCH`], or 0 if it was never injected.
struct FaultDeadline(AtomicU64);

impl FaultDeadline {
    fn set_duration(&self, duration: Duration) {
        self.0.store(EPOCH.elapsed().saturating_add(duration).as_micros() as u64, Relaxed);
    }

    #[inline]
    fn get_remaining_time(&self) -> Option<Duration> {
        match self.0.load(Relaxed) {
            0 => None,
            micros => Duration::from_micros(micros).checked_sub(EPOCH.elapsed()),
        }
    }
}

/// Starts the requested fault. A partition also holds back the reply to `request`.
pub fn inject_fault(config: &ClusterConfig, request: InjectFault) -> Result<(), ServiceError> {
    if !config.enable_test_features {
        return Err(ServiceError::invalid("inject_fault needs enable_test_features = true"));
    }
    match request.fault {
        InjectedFault::Partition => PARTITION.set_duration(request.duration),
        InjectedFault::FullDisk => FULL_DISK.set_duration(request.duration),
        InjectedFault::FailedSync => FAILED_SYNC.set_duration(request.duration),
        InjectedFault::SlowDisk { delay_micros } => {
            DISK_DELAY_MICROS.store(delay_micros, Relaxed);
            SLOW_DISK.set_duration(request.duration);
        }
    }
    Ok(())
}

/// Returns the latency to add to a disk operation that starts now.
#[inline]
pub fn get_disk_delay() -> Option<Duration> {
    SLOW_DISK.get_remaining_time().map(|_| Duration::from_micros(DISK_DELAY_MICROS.load(Relaxed)))
}

/// Returns whether a disk write that starts now must fail for lack of space.
#[inline]
pub fn is_disk_full() -> bool {
    FULL_DISK.get_remaining_time().is_some()
}

/// Returns whether a sync that starts now must fail.
pub fn is_sync_failing() -> bool {
    FAILED_SYNC.get_remaining_time().is_some()
}

pub(crate) fn is_partitioned() -> bool {
    PARTITION.get_remaining_time().is_some()
}

pub(crate) async fn wait_until_connected() {
    while let Some(remaining_time) = PARTITION.get_remaining_time() {
        tokio::time::sleep(remaining_time).await;
    }
}
