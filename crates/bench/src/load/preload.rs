//! Writes the initial image of every page through the log.

use std::collections::VecDeque;
use std::rc::Rc;
use std::time::{Duration, Instant};

use surgepage_checker::generator::{BatchSeed, IMAGE_RECORD_BYTES};
use tokio::time::timeout;

use super::LoadThread;
use crate::BenchError;
use crate::error::Result;

/// With this many images, a batch is just under 1 MiB.
const MAX_BATCH_PAGES: u64 = 127;
const BATCHES_IN_FLIGHT: usize = 8;
const COMMIT_TIMEOUT: Duration = Duration::from_secs(60);

/// Saves this thread's share of the pages.
pub(crate) async fn preload_pages(thread: &Rc<LoadThread>) -> Result<()> {
    let run = &thread.run;
    let page_count = run.generator.get_config().page_count;
    let lag_pages = run.config.max_apply_lag.as_u64() / u64::from(IMAGE_RECORD_BYTES);
    let batch_pages = (lag_pages / 16).clamp(1, MAX_BATCH_PAGES) as u32;
    // In the history, the preloading writers come after the workload's clients.
    let client = run.workload.clients + thread.thread.index * run.machine.count + run.machine.index;
    let writer = run.create_client()?.with_timeout(COMMIT_TIMEOUT).open_writer().await?;
    match &run.capture {
        Some(capture) if thread.thread.index == 0 => return capture.preload_pages(writer).await,
        Some(_) => return Ok(writer.close().await?),
        None => {}
    }
    let mut first_blocks = thread.select_share((0..page_count).step_by(batch_pages as usize));
    let mut in_flight = VecDeque::new();
    loop {
        for first_block in first_blocks.by_ref().take(BATCHES_IN_FLIGHT - in_flight.len()) {
            let record_count = batch_pages.min(page_count - first_block) as u16;
            let batch = BatchSeed::Preload { first_block, record_count };
            let mut bytes =
                Vec::with_capacity(usize::from(record_count) * usize::from(IMAGE_RECORD_BYTES));
            run.generator.encode_batch(batch, &mut bytes);
            in_flight.push_back((batch, Instant::now(), writer.submit(bytes, None).await?));
        }
        let Some((batch, sent_at, outcome)) = in_flight.pop_front() else {
            return Ok(writer.close().await?);
        };
        let saved = timeout(COMMIT_TIMEOUT, outcome).await.map_err(|_| {
            BenchError::Cluster(format!("no page could be preloaded for {COMMIT_TIMEOUT:?}"))
        })??;
        thread.record_append(client, sent_at, batch, saved);
    }
}
