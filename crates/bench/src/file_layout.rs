//! Estimates how large the stores' files grow during a run. `journal/design/store/page-faults.md`
//! has the measurements behind the factors.

use surgepage_config::ClusterConfig;
use surgepage_format::PAGE_SIZE;
use surgepage_store::StoreFile;

use crate::Workload;
use crate::demand::Demand;

/// The size of `runs` for each byte of log within `history`.
const RUN_BYTES_PER_HISTORY_BYTE: f64 = 3.5;

/// The size of the journal for each byte of the memory limit.
const JOURNAL_BYTES_PER_MEMORY_BYTE: f64 = 1.4;

/// Estimates the largest size of each file, summed over all workers.
pub(crate) fn estimate_file_bytes(
    workload: &Workload,
    config: &ClusterConfig,
) -> [(StoreFile, f64); 3] {
    let copies = f64::from(config.copies);
    let mut page_bytes = copies * workload.pages as f64 * PAGE_SIZE as f64;
    let (mut image_bytes, mut history_bytes, mut log_bytes) = (page_bytes, 0.0f64, 0.0);
    for phase in &workload.phases {
        let demand = Demand::estimate(workload, phase, config.copies, config.max_record_age, 1.0);
        let retained_seconds = config.history.min(phase.duration).as_secs_f64();
        let phase_bytes = phase.get_log_bytes();
        page_bytes += copies * phase.estimate_appended_bytes();
        let version_bytes = demand.image_writes * PAGE_SIZE as f64 * retained_seconds;
        image_bytes = image_bytes.max(page_bytes + version_bytes);
        let retained_bytes =
            if phase.lease { phase_bytes } else { phase.log_rate * retained_seconds };
        history_bytes = history_bytes.max(retained_bytes);
        log_bytes += phase_bytes;
    }
    let pending_bytes = (config.max_apply_lag.as_u64() as f64).min(log_bytes);
    let memory_bytes: u64 =
        config.page_servers.iter().map(|server| server.memory_limit.as_u64()).sum();
    [
        (StoreFile::Images, image_bytes),
        (StoreFile::Runs, copies * (RUN_BYTES_PER_HISTORY_BYTE * history_bytes + pending_bytes)),
        (StoreFile::Journal, JOURNAL_BYTES_PER_MEMORY_BYTE * memory_bytes as f64),
    ]
}
