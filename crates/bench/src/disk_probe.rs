//! Times single operations on the page servers' disk, from outside the servers.

use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, Instant};
use std::{fs, io};

use surgepage_config::ClusterConfig;
use surgepage_disk::{AlignedBuffer, DiskFile, Operation};
use surgepage_format::PAGE_SIZE;

/// The longest wait for the disk after preloading, for each GB of pages and in total.
const SETTLE_TIMEOUT_PER_GIGABYTE: Duration = Duration::from_secs(8);
const MAX_SETTLE_TIMEOUT: Duration = Duration::from_secs(60);

/// The disk has settled after this fraction of the timeout without a stall.
const SETTLED_FRACTION: f64 = 0.125;

const MIN_STALL: Duration = Duration::from_millis(3);
const WRITE_INTERVAL: Duration = Duration::from_millis(1);

/// Clones share one unlinked file.
#[derive(Clone)]
pub(crate) struct DiskProbe {
    file: DiskFile,
    buffer: AlignedBuffer,
}

impl DiskProbe {
    /// Returns `None` unless `directory` is on the file system of a page server of `config`.
    pub fn open(directory: &Path, config: &ClusterConfig) -> io::Result<Option<Self>> {
        let device = fs::metadata(directory)?.dev();
        let mut server_directories =
            config.page_servers.iter().flat_map(|server| fs::metadata(&server.data_directory));
        if !server_directories.any(|metadata| metadata.dev() == device) {
            return Ok(None);
        }
        let file = DiskFile::open(tempfile::NamedTempFile::new_in(directory)?.path())?;
        Ok(Some(Self { file, buffer: AlignedBuffer::new(PAGE_SIZE) }))
    }

    /// Returns the duration of `operation` on one page. It blocks.
    pub fn time_operation(&mut self, operation: Operation) -> io::Result<Duration> {
        let start = Instant::now();
        self.file.run_operation(operation, 0, &mut self.buffer).map(|()| start.elapsed())
    }

    /// Blocks while the disk still stalls after a preload of `page_count` pages. A device writes
    /// back its cache for many seconds after acknowledging them
    /// (journal/design/store/slow-seconds.md).
    pub fn wait_until_settled(mut self, page_count: u64) -> io::Result<()> {
        if self.file.as_memory_file().is_some() {
            return Ok(());
        }
        let (start, mut settling) = (Instant::now(), Settling::new(page_count));
        while !settling.add_write(self.time_operation(Operation::DurableWrite)?, start.elapsed()) {
            std::thread::sleep(WRITE_INTERVAL);
        }
        Ok(())
    }
}

/// Decides when the wait after preloading ends. Times count from its start.
struct Settling {
    timeout: Duration,
    last_stall_time: Duration,
}

impl Settling {
    fn new(page_count: u64) -> Self {
        let gigabytes = page_count as f64 * PAGE_SIZE as f64 / 1e9;
        let timeout = SETTLE_TIMEOUT_PER_GIGABYTE.mul_f64(gigabytes).min(MAX_SETTLE_TIMEOUT);
        Self { timeout, last_stall_time: Duration::ZERO }
    }

    /// Takes a write that ended at `time`. Returns whether the wait is over.
    fn add_write(&mut self, latency: Duration, time: Duration) -> bool {
        if latency >= MIN_STALL {
            self.last_stall_time = time;
        }
        time >= self.timeout.min(self.last_stall_time + self.timeout.mul_f64(SETTLED_FRACTION))
    }
}

#[cfg(test)]
mod tests {
    use surgepage_config::PageServerConfig;

    use super::*;

    #[test]
    fn wait_outlasts_the_stalls_but_not_the_timeout() {
        let count_seconds = |page_count, stall_seconds| {
            let mut settling = Settling::new(page_count);
            (1..).find(|&second| {
                let latency = if second <= stall_seconds { MIN_STALL } else { Duration::ZERO };
                settling.add_write(latency, Duration::from_secs(second))
            })
        };
        assert_eq!(
            [0, 20, 999].map(|seconds| count_seconds(732_000, seconds)),
            [6, 26, 48].map(Some)
        );
        assert_eq!(
            [1000, 1 << 32].map(|page_count| count_seconds(page_count, 999)),
            [1, 60].map(Some)
        );
    }

    #[test]
    fn only_the_disk_of_a_page_server_is_probed() {
        let directory = tempfile::tempdir().unwrap();
        for (name, is_probed) in [(".", true), ("on-another-machine", false)] {
            let data_directory = directory.path().join(name);
            let page_servers = vec![PageServerConfig { data_directory, ..Default::default() }];
            let config = ClusterConfig { page_servers, ..Default::default() };
            assert_eq!(DiskProbe::open(directory.path(), &config).unwrap().is_some(), is_probed);
        }
        assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 0);
    }
}
