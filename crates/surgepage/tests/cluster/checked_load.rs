//! A background load in which every append and every read must succeed and be right.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use surgepage_client::native::{NativeFormat, Operation, RECORD_HEADER_BYTES, encode_record};
use surgepage_client::{Client, PAGE_SIZE, PageId};
use surgepage_format::RecordFormat;
use tokio::task::JoinHandle;

use crate::harness::wait_until;

const PAGE_COUNT: u32 = 24;

pub struct CheckedLoad {
    round_count: Arc<AtomicU64>,
    is_stopped: Arc<AtomicBool>,
    task: JoinHandle<()>,
}

impl CheckedLoad {
    /// Starts the load, which must be the cluster's first and only writer.
    pub fn start(client: Client) -> Self {
        let (round_count, is_stopped) = (Arc::<AtomicU64>::default(), Arc::<AtomicBool>::default());
        let task = tokio::spawn(run_rounds(client, round_count.clone(), is_stopped.clone()));
        Self { round_count, is_stopped, task }
    }

    /// Waits for a whole round of appends and reads that began after the call.
    pub async fn wait_for_progress(&self) {
        let expected_count = self.round_count.load(Relaxed) + 2;
        wait_until("the load makes progress", async || {
            assert!(!self.task.is_finished(), "the load has failed");
            (self.round_count.load(Relaxed) >= expected_count).then_some(())
        })
        .await;
    }

    pub async fn finish(self) {
        self.wait_for_progress().await;
        self.is_stopped.store(true, Relaxed);
        self.task.await.unwrap();
    }
}

/// Each round pipelines one order-sensitive record for each page, and reads every page back.
async fn run_rounds(client: Client, round_count: Arc<AtomicU64>, is_stopped: Arc<AtomicBool>) {
    let page_ids: Vec<PageId> = (0..PAGE_COUNT).map(|index| PageId::new(9, index * 20)).collect();
    let mut expected_pages = vec![[0; PAGE_SIZE]; page_ids.len()];
    let writer = client.open_writer().await.unwrap();
    let mut position = writer.get_initial_log_end();
    while !is_stopped.load(Relaxed) {
        let operation =
            Operation::InsertOrSplit { key: round_count.load(Relaxed), value: b"value" };
        let mut pending_appends = Vec::new();
        for (&page_id, page) in page_ids.iter().zip(&mut expected_pages) {
            let mut batch = Vec::new();
            encode_record(&mut batch, page_id, operation).unwrap();
            NativeFormat::default()
                .apply_record(page_id, position, &batch[RECORD_HEADER_BYTES..], page)
                .unwrap();
            pending_appends.push(writer.submit(batch, None).await.unwrap());
        }
        for pending in pending_appends {
            let appended = pending.await.unwrap();
            assert_eq!(appended.start, position, "a batch was repeated, reordered or lost");
            position = appended.end;
        }
        let pages = client.get_pages(&page_ids, position).await.unwrap();
        for (page, expected_page) in pages.iter().zip(&expected_pages) {
            assert!(
                page.as_deref() == Some(expected_page),
                "a page is wrong at position {position}"
            );
        }
        round_count.fetch_add(1, Relaxed);
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
    writer.close().await.unwrap();
}
