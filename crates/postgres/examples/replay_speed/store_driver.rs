//! Runs a log replica's decoding and a page server's store on one thread, with blocking file I/O.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::Read;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use surgepage_format::{PAGE_SIZE, PageId, Position, RecordFormat, RecordSink, Truncation};
use surgepage_postgres::PostgresFormat;
use surgepage_postgres::capture::PageSet;
use surgepage_protocol::page_interval::{PageContent, PageInterval};
use surgepage_protocol::records::{
    RecordsFrame, RecordsHeader, encode_record_entry, encode_truncation_entry,
};
use surgepage_protocol::shard::ShardId;
use surgepage_store::simulated_disk::SimulatedDisk;
use surgepage_store::{IoKind, ReadKind, ReadReply, ReadRequest, Store, StoreConfig, StoreFile};

use crate::Log;

#[derive(Clone, Copy, Default)]
pub struct Times {
    pub decode: Duration,
    pub read: Duration,
    pub write: Duration,
    pub total: Duration,
}

#[derive(Default)]
struct EntryBuffer(Vec<u8>);

impl RecordSink for EntryBuffer {
    fn push_record(&mut self, page_id: PageId, position: Position, payload_parts: &[&[u8]]) {
        encode_record_entry(&mut self.0, page_id, position, payload_parts);
    }

    fn push_truncation(&mut self, position: Position, truncation: Truncation) {
        encode_truncation_entry(&mut self.0, position, truncation);
    }
}

pub struct StoreDriver {
    store: Store,
    files: BTreeMap<StoreFile, File>,
    entries: EntryBuffer,
    times: Times,
}

impl StoreDriver {
    /// Creates a store whose files hold `backup`, which is at `start`, with memory of that size.
    pub fn load_backup(backup: &PageSet, start: Position) -> Result<Self> {
        let config = StoreConfig::new(1, start, (backup.pages.len() * PAGE_SIZE) as u64);
        let store = SimulatedDisk::default().open_store(config, Arc::new(PostgresFormat))?;
        let files = StoreFile::ALL.into_iter().map(|file| Ok((file, tempfile::tempfile()?)));
        let files = files.collect::<Result<_>>()?;
        let mut driver =
            Self { store, files, entries: EntryBuffer::default(), times: Times::default() };
        driver.store.add_shards([ShardId(0)]);
        for (&page_id, page) in &backup.pages {
            let interval = PageInterval::new(start, true, PageContent::Image(page.clone()));
            driver.store.install_page(page_id, start, &interval)?;
            driver.run_until_idle(Position(0))?;
        }
        driver.store.finish_loading(ShardId(0), start);
        // A page server does this too, before it serves.
        while driver.store.prefault_region() {}
        Ok(driver)
    }

    /// Reads, decodes, indexes and replays `log`, until every record is in a committed image.
    #[inline(never)]
    pub fn replay_log(&mut self, log: &Log, apply_lag_bytes: u64) -> Result<Times> {
        self.times = Times::default();
        let (start_time, mut file, mut batch) = (Instant::now(), log.file.reopen()?, Vec::new());
        let shard_set_digest = self.store.list_shards().compute_digest();
        let mut header = RecordsHeader { end: log.start, shard_set_digest, ..Default::default() };
        for &length in &log.batch_lengths {
            batch.resize(length, 0);
            let read_start = Instant::now();
            file.read_exact(&mut batch)?;
            self.times.read += read_start.elapsed();
            let start = header.end;
            header = RecordsHeader { start, horizon: start, end: start + length as u64, ..header };
            let decode_start = Instant::now();
            self.entries.0.clear();
            PostgresFormat.split_batch(start, &batch, &mut self.entries)?;
            self.times.decode += decode_start.elapsed();
            self.store.ingest(&RecordsFrame { header, entries: &self.entries.0 })?;
            self.run_until_idle(Position(header.end.0.saturating_sub(apply_lag_bytes)))?;
        }
        while self.store.get_positions().applied < header.end {
            self.store.start_commit();
            self.run_until_idle(Position::MAX)?;
        }
        Ok(Times { total: start_time.elapsed(), ..self.times })
    }

    /// Returns how many pages of `expected` the store returns.
    pub fn count_equal_pages(&mut self, expected: &PageSet) -> Result<usize> {
        let (position, mut equal_count) = (self.store.get_positions().received, 0);
        for (&page_id, page) in &expected.pages {
            let mut expected_page = **page;
            PostgresFormat.finish_page(page_id, &mut expected_page);
            let mut compare_reply = |reply: ReadReply| {
                if let Ok(Some(&(mut page))) = reply.result {
                    PostgresFormat.finish_page(page_id, &mut page);
                    equal_count += usize::from(page == expected_page);
                }
            };
            let request = ReadRequest { token: 0, page_id, position, kind: ReadKind::Client };
            self.store.start_read(request, &mut compare_reply);
            while self.store.run_read_step(&mut compare_reply) | self.execute_requests()? {}
        }
        Ok(equal_count)
    }

    fn run_until_idle(&mut self, max_replay_position: Position) -> Result<()> {
        while self.store.run_urgent_step()
            | self.store.run_maintenance_step()
            | self.store.run_oldest_step(max_replay_position)
            | self.execute_requests()?
        {}
        Ok(())
    }

    /// Returns whether the store had a disk request.
    fn execute_requests(&mut self) -> Result<bool> {
        let mut had_request = false;
        while let Some(mut request) = self.store.poll_io() {
            let file = &self.files[&request.file];
            let start_time = Instant::now();
            match request.kind {
                IoKind::Read => file.read_exact_at(&mut request.buffer, request.offset)?,
                IoKind::Write => file.write_all_at(&request.buffer, request.offset)?,
                IoKind::Sync => file.sync_data()?,
            }
            let Times { read, write, .. } = &mut self.times;
            *(if request.kind == IoKind::Read { read } else { write }) += start_time.elapsed();
            self.store.complete_io(request.tag, request.buffer, true);
            had_request = true;
        }
        Ok(had_request)
    }
}
