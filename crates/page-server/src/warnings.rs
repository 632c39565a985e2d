//! The task that samples the server's warnings and problems for its log and its status.

use std::sync::Arc;
use std::time::{Duration, Instant};

use surgepage_monitoring::warning_log::{WarningLog, sleep_and_detect_stall};
use surgepage_protocol::control::problem::Warning;

use crate::server::Server;

const STALL_CHECK_INTERVAL: Duration = Duration::from_millis(100);

/// A sample interrupts every worker, so it is rarer.
const CHECKS_PER_SAMPLE: usize = 10;

pub(crate) async fn sample_warnings(server: Arc<Server>) {
    let (mut log, mut total_refusal_count) = (WarningLog::default(), 0);
    loop {
        let mut stall = None;
        for _ in 0..CHECKS_PER_SAMPLE {
            stall = sleep_and_detect_stall(STALL_CHECK_INTERVAL).await.or(stall);
        }
        let (status, mut warnings) = (server.get_status().await, Vec::from_iter(stall));
        let counts = status.workers.iter().map(|worker| worker.reads.overload_refusals);
        let refusal_count = counts.sum::<u64>() - total_refusal_count;
        total_refusal_count += refusal_count;
        if refusal_count > 0 {
            let cause =
                format!("{refusal_count} reads/s were refused for lack of CPU or disk time");
            warnings.push(Warning::new("read_overload", cause));
        }
        let warnings = log.record_sample(Instant::now(), status.list_problems(), warnings);
        server.warnings.send_replace(warnings);
    }
}
