//! Estimates how large the stores' files grow during a run.

use surgepage_format::PAGE_SIZE;
use surgepage_protocol::config::ClusterConfig;
use surgepage_store::StoreFile;

use crate::Workload;
use crate::demand::Demand;

/// Estimates the largest size of each file, summed over all workers.
pub(crate) fn estimate_file_bytes(
    workload: &Workload,
    config: &ClusterConfig,
) -> [(StoreFile, f64); 3] {
    let copies = f64::from(config.copies);
    let mut page_bytes = copies * workload.pages as f64 * PAGE_SIZE as f64;
    let (mut image_bytes, mut record_bytes) = (page_bytes, 0.0f64);
    for phase in &workload.phases {
        let demand = Demand::estimate(workload, phase, config.copies, config.max_record_age, 1.0);
        let retained_seconds = config.history.min(phase.duration).as_secs_f64();
        let log_rate = copies * phase.log_rate;
        page_bytes += copies * phase.estimate_appended_bytes();
        let version_bytes = demand.image_writes * PAGE_SIZE as f64 * retained_seconds;
        image_bytes = image_bytes.max(page_bytes + version_bytes);
        record_bytes = record_bytes.max(log_rate * retained_seconds);
    }
    let pending_bytes = (copies * config.max_apply_lag.as_u64() as f64).min(record_bytes);
    [
        (StoreFile::Images, image_bytes),
        (StoreFile::Runs, record_bytes + pending_bytes),
        (StoreFile::Journal, record_bytes),
    ]
}
