//! Writes the pages and records, and knows what a read must return.

use std::collections::VecDeque;

use anyhow::{Result, ensure};
use surgepage_client::native::{Operation, RECORD_HEADER_BYTES, encode_record};
use surgepage_client::{Client, PAGE_SIZE, PageId, Position};
use surgepage_format::{Page, compute_checksum};

pub const RECORD_BYTES: usize = 130;

/// A byte-range write has an opcode and an offset before its data.
const DATA_BYTES: usize = RECORD_BYTES - RECORD_HEADER_BYTES - 3;

const BATCH_BYTES: usize = 256 << 10;
const BATCHES_IN_FLIGHT: usize = 16;
const SAMPLE_PAGE_COUNT: usize = 64;

/// Multiplying by it permutes the pages.
const SCATTER_PRIME: usize = 2_654_435_761;

pub struct Database {
    /// The end of the log.
    pub end: Position,
    /// The checksum of each page, until records are appended.
    pub checksums: Vec<u32>,
    /// The first pages, as of `end`.
    sample_pages: Vec<Page>,
}

pub fn get_page_id(block: u32) -> PageId {
    PageId::new(1, block)
}

/// Appends the records that `encode_next` adds to a batch for each index. Returns the log's end.
async fn append_all(
    client: &Client,
    record_count: u64,
    mut encode_next: impl FnMut(&mut Vec<u8>, u64) -> Result<()>,
) -> Result<Position> {
    let writer = client.open_writer().await?;
    let (mut batch, mut pending_appends) = (Vec::new(), VecDeque::new());
    let mut end = writer.get_initial_log_end();
    for index in 0..record_count {
        encode_next(&mut batch, index)?;
        let is_last = index + 1 == record_count;
        if batch.len() >= BATCH_BYTES || is_last {
            pending_appends.push_back(writer.submit(std::mem::take(&mut batch), None).await?);
        }
        while (pending_appends.len() > BATCHES_IN_FLIGHT || is_last)
            && let Some(pending) = pending_appends.pop_front()
        {
            end = pending.await?.end;
        }
    }
    Ok(end)
}

impl Database {
    pub async fn create(client: &Client, page_count: u32) -> Result<Self> {
        let (mut checksums, mut sample_pages) = (Vec::new(), Vec::new());
        let (mut page, mut random) = ([0; PAGE_SIZE], fastrand::Rng::new());
        let end = append_all(client, page_count.into(), |batch, index| {
            random.fill(&mut page);
            checksums.push(compute_checksum(&page));
            if sample_pages.len() < SAMPLE_PAGE_COUNT {
                sample_pages.push(page);
            }
            Ok(encode_record(batch, get_page_id(index as u32), Operation::Image(&page))?)
        })
        .await?;
        Ok(Self { end, checksums, sample_pages })
    }

    /// Appends records for pages with the Zipf exponent `skew`, which must be below 1.
    pub async fn append_records(
        &mut self,
        client: &Client,
        record_count: u64,
        skew: f64,
    ) -> Result<()> {
        let page_count = self.checksums.len();
        let total_weight = (page_count as f64 + 1.0).powf(1.0 - skew) - 1.0;
        let (mut data, mut random) = ([0; DATA_BYTES], fastrand::Rng::new());
        self.end = append_all(client, record_count, |batch, _| {
            let rank = (1.0 + random.f64() * total_weight).powf(1.0 / (1.0 - skew)) as usize;
            let (block, offset) =
                (rank * SCATTER_PRIME % page_count, random.usize(..PAGE_SIZE - DATA_BYTES));
            random.fill(&mut data);
            if let Some(page) = self.sample_pages.get_mut(block) {
                page[offset..][..DATA_BYTES].copy_from_slice(&data);
            }
            let operation = Operation::Write { offset: offset as u16, data: &data };
            Ok(encode_record(batch, get_page_id(block as u32), operation)?)
        })
        .await?;
        Ok(())
    }

    pub async fn verify_sample(&self, client: &Client) -> Result<()> {
        for (block, expected) in (0..).zip(&self.sample_pages) {
            let page = client.get_page(get_page_id(block), self.end).await?;
            ensure!(page.as_deref() == Some(expected), "block {block} is wrong at {}", self.end);
        }
        Ok(())
    }
}
