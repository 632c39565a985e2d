//! The process-wide state of faults that tests inject.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{LazyLock, Mutex, OnceLock};
use std::time::{Duration, Instant};

use surgepage_config::ClusterConfig;
use surgepage_protocol::ServiceError;
use surgepage_protocol::control::node::{InjectFault, InjectedFault, PeerKind};

/// A limited disk may catch up by this much, because the timers that delay operations fire late.
const DISK_BURST_TIME: Duration = Duration::from_millis(2);

static OWN_KIND: OnceLock<PeerKind> = OnceLock::new();
static EPOCH: LazyLock<Instant> = LazyLock::new(Instant::now);
/// Indexed by [`PeerKind`].
static PARTITIONS: [FaultDeadline; 3] = [const { FaultDeadline(AtomicU64::new(0)) }; 3];
static SLOW_NETWORK: TimedDelay = TimedDelay::new();
/// Its delay is the time of one operation.
static LIMITED_DISK: TimedDelay = TimedDelay::new();
/// The time since [`EPOCH`] at which the limited disk is free.
static DISK_FREE_TIME: Mutex<Duration> = Mutex::new(Duration::ZERO);
static SLOW_DISK: TimedDelay = TimedDelay::new();
static FULL_DISK: FaultDeadline = FaultDeadline(AtomicU64::new(0));
static FAILED_SYNC: FaultDeadline = FaultDeadline(AtomicU64::new(0));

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

/// A delay that applies until a deadline.
struct TimedDelay {
    deadline: FaultDeadline,
    delay_nanos: AtomicU64,
}

impl TimedDelay {
    const fn new() -> Self {
        Self { deadline: FaultDeadline(AtomicU64::new(0)), delay_nanos: AtomicU64::new(0) }
    }

    fn set_delay(&self, delay: Duration, duration: Duration) {
        self.delay_nanos.store(delay.as_nanos().try_into().unwrap_or(u64::MAX), Relaxed);
        self.deadline.set_duration(duration);
    }

    #[inline]
    fn get_delay(&self) -> Option<Duration> {
        let remaining_time = self.deadline.get_remaining_time();
        remaining_time.map(|_| Duration::from_nanos(self.delay_nanos.load(Relaxed)))
    }
}

/// Makes this process's connections name `kind`, by which a partition selects them.
pub fn set_own_kind(kind: PeerKind) {
    OWN_KIND.get_or_init(|| kind);
}

pub(crate) fn get_own_kind() -> PeerKind {
    OWN_KIND.get().copied().unwrap_or_default()
}

/// Starts the requested fault. A partition also holds back the reply to `request`.
pub fn inject_fault(config: &ClusterConfig, request: InjectFault) -> Result<(), ServiceError> {
    if !config.enable_test_features {
        return Err(ServiceError::invalid("inject_fault needs enable_test_features = true"));
    }
    let duration = request.duration;
    match request.fault {
        InjectedFault::Partition => PARTITIONS.iter().for_each(|end| end.set_duration(duration)),
        InjectedFault::PartitionFrom(kind) => PARTITIONS[kind as usize].set_duration(duration),
        InjectedFault::FullDisk => FULL_DISK.set_duration(duration),
        InjectedFault::FailedSync => FAILED_SYNC.set_duration(duration),
        InjectedFault::SlowDisk { delay_micros } => {
            SLOW_DISK.set_delay(Duration::from_micros(delay_micros), duration)
        }
        InjectedFault::SlowNetwork { delay_micros } => {
            SLOW_NETWORK.set_delay(Duration::from_micros(delay_micros), duration)
        }
        InjectedFault::LimitedDisk { iops } => {
            LIMITED_DISK.set_delay(Duration::from_secs(1) / iops.get(), duration)
        }
    }
    Ok(())
}

/// Returns the latency to add to a disk operation that starts now. Call it once for each.
#[inline]
pub fn get_disk_delay() -> Option<Duration> {
    let Some(operation_time) = LIMITED_DISK.get_delay() else { return SLOW_DISK.get_delay() };
    let free_time = &mut *DISK_FREE_TIME.lock().expect("no thread panics while it holds the lock");
    let queue_delay = reserve_disk_time(free_time, EPOCH.elapsed(), operation_time);
    Some(queue_delay + SLOW_DISK.get_delay().unwrap_or_default())
}

/// Queues an operation at a disk that is busy until `free_time`, and returns how long it waits.
fn reserve_disk_time(
    free_time: &mut Duration,
    now: Duration,
    operation_time: Duration,
) -> Duration {
    *free_time = (*free_time).max(now.saturating_sub(DISK_BURST_TIME)) + operation_time;
    free_time.saturating_sub(now)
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

/// Returns the latency to add to bytes that are sent now.
#[inline]
pub(crate) fn get_network_delay() -> Option<Duration> {
    SLOW_NETWORK.get_delay()
}

#[inline]
pub(crate) fn is_sending_delayed(peer_kind: PeerKind) -> bool {
    PARTITIONS[peer_kind as usize].get_remaining_time().or_else(get_network_delay).is_some()
}

pub(crate) async fn wait_until_connected(peer_kind: PeerKind) {
    while let Some(remaining_time) = PARTITIONS[peer_kind as usize].get_remaining_time() {
        // A later request may end the partition early.
        tokio::time::sleep(remaining_time.min(Duration::from_millis(100))).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn limited_disk_delays_only_operations_above_its_rate() {
        let (mut free_time, operation_time) = (Duration::ZERO, Duration::from_millis(1));
        let delays = [100, 101, 102, 200, 200, 200, 200, 201].map(|milliseconds| {
            let now = Duration::from_millis(milliseconds);
            reserve_disk_time(&mut free_time, now, operation_time).as_millis()
        });
        assert_eq!(delays, [0, 0, 0, 0, 0, 1, 2, 2]);
    }
}
