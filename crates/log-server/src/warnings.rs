//! The task that samples the replica's warnings and problems for its log and its status.

use std::time::{Duration, Instant};

use surgepage_log::Replica;
use surgepage_monitoring::warning_log::{WarningLog, sleep_and_detect_stall};
use surgepage_protocol::NodeId;
use surgepage_protocol::control::archive::PlacementStatus;
use surgepage_protocol::control::problem::Warning;

use crate::LogHandle;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(50);

/// Until then, a new leader may count the copies of healthy workers as missing.
const FIRST_REPORT_TIMEOUT: Duration = Duration::from_secs(3);

fn find_missing_copies(placement: &PlacementStatus) -> Option<Warning> {
    (placement.single_copy_shard_count > 0 || placement.unavailable_shard_count > 0).then(|| {
        let server = placement.silent_servers.first().map(|id| NodeId::PageServer(*id));
        let prefix = server.map(|server| format!("{server} is silent; ")).unwrap_or_default();
        Warning::new("copies_missing", format!("{prefix}shards: {placement}"))
    })
}

/// A primary that has died keeps its session, and is the problem `exclusive_writer_silent`.
fn find_missing_primary(handle: &LogHandle) -> Option<Warning> {
    let is_missing = handle.get_config().record_format == "postgres"
        && !handle.inspect_replica(|replica| replica.get_log().get_state().has_exclusive_writer());
    let cause = "no primary or stream runs; start one with `postgres start`, `postgres promote` or \
                 `postgres stream`";
    is_missing.then(|| Warning::new("no_primary", cause))
}

pub(crate) async fn sample_warnings(handle: LogHandle) {
    let (mut log, mut has_joined) = (WarningLog::default(), false);
    let mut election_time = Instant::now();
    loop {
        let stall = sleep_and_detect_stall(SAMPLE_INTERVAL).await;
        let mut warnings = handle.inspect_replica(Replica::list_warnings);
        let status = handle.get_replica_status();
        warnings.extend(stall);
        warnings.extend(crate::archive::find_metadata_warning(&handle));
        if status.leader != Some(status.id) {
            election_time = Instant::now();
        } else if election_time.elapsed() >= FIRST_REPORT_TIMEOUT {
            warnings
                .extend(handle.0.placement_status.borrow().as_ref().and_then(find_missing_copies));
            warnings.extend(find_missing_primary(&handle));
        }
        has_joined |= status.leader.is_some() && status.is_current;
        if has_joined && status.leader.is_none() {
            warnings.push(Warning::new("election", "the replica has lost its leader"));
        } else if has_joined && !status.is_current {
            warnings.push(Warning::new("replica_behind", "the replica lacks the newest saved log"));
        }
        handle.0.warnings.send_replace(log.record_sample(
            Instant::now(),
            status.problems,
            warnings,
        ));
    }
}
