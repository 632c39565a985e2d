//! Gives the stores of a local cluster in memory their file space before the run.
//!
//! A disk's blocks exist before they are written. A file system in memory instead makes each new
//! block during the write, which in a VM costs ten times as much as the write itself. See
//! `journal/page-faults.md`.

use std::io;
use std::path::Path;

use surgepage_disk::{DiskFile, Engine, Operation};
use surgepage_format::PAGE_SIZE;
use surgepage_page_server::get_store_path;
use surgepage_protocol::config::ClusterConfig;
use surgepage_store::StoreFile;
use tokio::task::JoinSet;

use crate::Workload;
use crate::cpus::pin_thread;
use crate::demand::Demand;
use crate::temporary_cluster::get_free_bytes;

/// The rest of the free space is left to the log and to processes.
const MAX_FREE_SPACE_FRACTION: f64 = 0.8;

/// Estimates the largest size of each file, summed over all workers.
fn estimate_file_bytes(workload: &Workload, config: &ClusterConfig) -> [(StoreFile, f64); 3] {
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

/// Allocates the files of the started cluster in `directory` on `cpus`, if they are in memory.
pub(crate) async fn allocate_store_files(
    directory: &Path,
    workload: &Workload,
    config: &ClusterConfig,
    cpus: &[usize],
) -> io::Result<()> {
    if Engine::choose_for_directory(directory)? != Engine::Inline {
        return Ok(());
    }
    let stores = config.page_servers.iter().flat_map(|server| {
        (0..server.worker_count).map(|index| get_store_path(&server.data_directory, index))
    });
    let stores: Vec<_> = stores.collect();
    let file_bytes = estimate_file_bytes(workload, config);
    let total_bytes: f64 = file_bytes.iter().map(|(_, byte_count)| byte_count).sum();
    let fraction =
        (MAX_FREE_SPACE_FRACTION * get_free_bytes(directory)? as f64 / total_bytes).min(1.0);
    let mut tasks = JoinSet::new();
    for paths in stores.chunks(stores.len().div_ceil(cpus.len())) {
        // A task outlives an interrupted run, so it must not create files.
        let (mut allocations, cpus) = (Vec::new(), cpus.to_vec());
        for path in paths {
            for (file, byte_count) in file_bytes {
                let length = (byte_count * fraction) as u64 / stores.len() as u64;
                let operation =
                    Operation::Allocate((length + 1).next_multiple_of(PAGE_SIZE as u64));
                allocations.push((DiskFile::open(&path.join(file.get_name()))?, operation));
            }
        }
        tasks.spawn_blocking(move || {
            pin_thread(&cpus)?;
            allocations
                .iter()
                .try_for_each(|(file, operation)| file.run_operation(*operation, 0, &mut []))
        });
    }
    tasks.join_all().await.into_iter().collect()
}
