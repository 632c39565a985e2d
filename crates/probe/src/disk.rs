//! The throughput, latency and CPU cost of direct I/O on one file.

use std::io;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use surgepage_disk::{
    AlignedBuffer, Disk, DiskFile, Engine, Operation, Priority, Request, get_thread_cpu_time,
};
use surgepage_format::{PAGE_SIZE, mix_bits};

use crate::ProbeOptions;

const SEQUENTIAL_BYTES: usize = 1 << 20;

/// What one thread gets from the disk. A random transfer is one page.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct DiskLimits {
    /// The mean latency of a random read on an otherwise idle disk.
    pub read_latency_micros: f64,
    /// The CPU time of such a read, with its wake-up.
    pub single_read_cpu_micros: f64,
    /// Random reads with 64 in flight.
    pub random_reads_per_second: f64,
    /// The CPU time of each of those.
    pub batched_read_cpu_micros: f64,
    /// Random writes with 64 in flight.
    pub random_writes_per_second: f64,
    /// Reads of 1 MiB with 4 in flight.
    pub sequential_read_bytes_per_second: f64,
    /// Writes of 1 MiB with 4 in flight.
    pub sequential_write_bytes_per_second: f64,
    /// The mean latency of writing one page durably.
    pub durable_write_latency_micros: f64,
}

struct ProbeFile {
    disk: Disk<AlignedBuffer>,
    file: DiskFile,
    file_bytes: u64,
    step_duration: Duration,
}

struct TransferRate {
    per_second: f64,
    cpu_micros: f64,
}

pub(crate) fn probe_disk(options: &ProbeOptions) -> io::Result<DiskLimits> {
    // The name is removed at once, so an interrupted probe leaves no file behind.
    let file = DiskFile::open(tempfile::NamedTempFile::new_in(&options.directory)?.path())?;
    let file_bytes = options.data_bytes.max(1).next_multiple_of(SEQUENTIAL_BYTES as u64);
    let mut contents = create_random_buffer(SEQUENTIAL_BYTES);
    for offset in (0..file_bytes).step_by(SEQUENTIAL_BYTES) {
        file.run_operation(Operation::Write, offset, &mut contents)?;
    }
    file.run_operation(Operation::Sync, 0, &mut [])?;
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let disk = Disk::new(Engine::choose_for_directory(&options.directory)?, || None)?;
        let mut probe = ProbeFile { disk, file, file_bytes, step_duration: options.step_duration };
        let single_reads = probe.measure_rate(Operation::Read, PAGE_SIZE, 1).await?;
        let batched_reads = probe.measure_rate(Operation::Read, PAGE_SIZE, 64).await?;
        let large_reads = probe.measure_rate(Operation::Read, SEQUENTIAL_BYTES, 4).await?;
        let durable_writes = probe.measure_rate(Operation::DurableWrite, PAGE_SIZE, 1).await?;
        let batched_writes = probe.measure_rate(Operation::Write, PAGE_SIZE, 64).await?;
        let large_writes = probe.measure_rate(Operation::Write, SEQUENTIAL_BYTES, 4).await?;
        Ok(DiskLimits {
            read_latency_micros: 1e6 / single_reads.per_second,
            single_read_cpu_micros: single_reads.cpu_micros,
            random_reads_per_second: batched_reads.per_second,
            batched_read_cpu_micros: batched_reads.cpu_micros,
            random_writes_per_second: batched_writes.per_second,
            sequential_read_bytes_per_second: large_reads.per_second * SEQUENTIAL_BYTES as f64,
            sequential_write_bytes_per_second: large_writes.per_second * SEQUENTIAL_BYTES as f64,
            durable_write_latency_micros: 1e6 / durable_writes.per_second,
        })
    })
}

fn create_random_buffer(byte_count: usize) -> AlignedBuffer {
    let mut buffer = AlignedBuffer::new(byte_count);
    for (index, word) in (1..).zip(buffer.as_chunks_mut().0) {
        *word = mix_bits(index).to_le_bytes();
    }
    buffer
}

impl ProbeFile {
    /// Keeps `queue_depth` transfers in flight for one step. The time includes a final sync.
    async fn measure_rate(
        &mut self,
        operation: Operation,
        transfer_bytes: usize,
        queue_depth: usize,
    ) -> io::Result<TransferRate> {
        let mut buffers = vec![create_random_buffer(transfer_bytes); queue_depth];
        let block_count = self.file_bytes / transfer_bytes as u64;
        let (start, start_cpu_time) = (Instant::now(), get_thread_cpu_time());
        let mut transfer_count = 0;
        while transfer_count == 0 || self.disk.get_pending_count() > 0 {
            if transfer_count > 0 {
                self.disk.wait_for_completion().await;
            }
            while let Some(completion) = self.disk.take_completion() {
                completion.result?;
                buffers.push(completion.request.buffer);
            }
            while (transfer_count == 0 || start.elapsed() < self.step_duration)
                && let Some(buffer) = buffers.pop()
            {
                let is_sequential = transfer_bytes == SEQUENTIAL_BYTES;
                let block = if is_sequential { transfer_count } else { mix_bits(transfer_count) };
                let offset = block % block_count * transfer_bytes as u64;
                let (file, priority) = (self.file.clone(), Priority::Foreground);
                self.disk.push_request(Request { file, operation, offset, buffer, priority });
                transfer_count += 1;
            }
        }
        self.file.run_operation(Operation::Sync, 0, &mut [])?;
        let cpu_time = get_thread_cpu_time() - start_cpu_time;
        Ok(TransferRate {
            per_second: transfer_count as f64 / start.elapsed().as_secs_f64(),
            cpu_micros: cpu_time.as_secs_f64() * 1e6 / transfer_count as f64,
        })
    }
}
