//! The tasks that tick the replica and hand over its leadership at shutdown.

use std::time::Duration;

use surgepage_disk::{compute_granted_percent, read_cpu_ticks};
use surgepage_log::{Replica, TICK_INTERVAL};
use tokio::time::{Instant, sleep, sleep_until};

use crate::LogHandle;

/// A shorter shortage of CPU time is not worth a handover.
const STEAL_INTERVAL: Duration = Duration::from_secs(60);

/// Tells the replica how much CPU time the hypervisor grants. It ends if `/proc/stat` is unreadable.
async fn sample_steal(handle: LogHandle) {
    let mut previous_ticks = Vec::new();
    while let Ok(ticks) = read_cpu_ticks(&[]) {
        let percent = compute_granted_percent(&ticks, &previous_ticks);
        handle.step_replica(|driver| driver.replica.set_granted_cpu_percent(percent));
        previous_ticks = ticks;
        sleep(STEAL_INTERVAL).await;
    }
    handle.step_replica(|driver| driver.replica.set_granted_cpu_percent(None));
}

/// Ticks the replica, polls it when it asks for that, and logs changes of its role.
pub(crate) async fn run_timers(handle: LogHandle) {
    tokio::spawn(sample_steal(handle.clone()));
    let (mut next_tick_time, mut logged_role) = (Instant::now(), None);
    loop {
        let now = Instant::now();
        let is_tick_due = now >= next_tick_time;
        let deadline = handle.step_replica(|driver| {
            if is_tick_due {
                next_tick_time = now + TICK_INTERVAL;
                if let Some(cause) = driver.replica.handle_tick() {
                    tracing::warn!(?cause, "handing over the leadership");
                }
            }
            driver.timer_deadline = next_tick_time;
            driver.advance_timer_deadline();
            driver.timer_deadline
        });
        // A status is too costly for the polls between ticks, of which each commit has two.
        if is_tick_due {
            let status = handle.inspect_replica(Replica::get_status);
            let role = (status.leader, status.disk_trust);
            if logged_role.replace(role) != Some(role) {
                let leader = status.leader.map(|leader| leader.0);
                tracing::info!(term = status.term.0, leader, disk_trust = ?role.1, "log role changed");
            }
        }
        tokio::select! {
            () = sleep_until(deadline) => {}
            () = handle.0.timer_wakeup.notified() => {}
        }
    }
}

/// Returns once this replica is not the leader, or has no follower that could take over.
pub(crate) async fn hand_over_leadership(handle: &LogHandle) {
    /// How long a follower may take to become a candidate, and the last replies to leave.
    const GRACE_TIME: Duration = Duration::from_millis(100);
    let start_time = Instant::now();
    handle.step_replica(|driver| driver.replica.begin_shutdown());
    while handle.inspect_replica(|replica| {
        let has_successor = replica.get_status().leader != Some(handle.get_id());
        replica.is_leader() && (has_successor || start_time.elapsed() < GRACE_TIME)
    }) {
        sleep(TICK_INTERVAL).await;
    }
    sleep(TICK_INTERVAL).await;
}
