//! Checks a run against a sequential replay of its capture.
//!
//! That replay shares the record format with the servers, and nothing else. The format's own tests
//! compare it with PostgreSQL.

use surgepage_checker::history::{History, Outcome, Read};
use surgepage_checker::{Verdict, check_answer_kinds, compute_digest};
use surgepage_format::{Position, RecordFormat};
use surgepage_postgres::capture::{CaptureError, PageSet};
use surgepage_postgres::{Lsn, PostgresFormat};

use super::Capture;

impl Capture {
    pub fn check_history(&self, mut history: History) -> Result<Verdict, CaptureError> {
        let mut verdict = check_answer_kinds(&history);
        let mut log_end = self.wal_start.0;
        for append in &history.appends {
            verdict.appends_checked += 1;
            if append.start != log_end {
                verdict.log_violations += 1;
                verdict
                    .add_example(|| format!("an append starts at {}, not {log_end}", append.start));
            }
            log_end = append.end;
        }
        let (mut database, mut position) = (PageSet::default(), self.log_start);
        for batch in &self.preload_batches {
            database.apply_batch(position, batch)?;
            position = position + batch.len() as u64;
        }
        history.reads.retain(|read| matches!(read.outcome, Outcome::Page(_) | Outcome::Absent));
        history.reads.sort_unstable_by_key(|read| read.position);
        let mut offset = 0;
        for read in &history.reads {
            let read_offset = Position(read.position).bytes_since(self.wal_start);
            let (records, record_count) = self.get_records(offset, read_offset);
            database.apply_batch(self.wal_start + offset, records)?;
            offset += records.len() as u64;
            verdict.records_checked += record_count as u64;
            self.check_read(&database, read, &mut verdict);
        }
        Ok(verdict)
    }

    fn check_read(&self, database: &PageSet, read: &Read, verdict: &mut Verdict) {
        let page_id = self.numbering.get_page_id(read.block);
        let expected = database.pages.get(&page_id).map_or(Outcome::Absent, |page| {
            let mut page = **page;
            PostgresFormat.finish_page(page_id, &mut page);
            Outcome::Page(compute_digest(&page))
        });
        verdict.reads_checked += 1;
        if read.outcome != expected {
            let (lsn, actual) = (Lsn(Position(read.position)), read.outcome);
            verdict.wrong_pages += 1;
            verdict
                .add_example(|| format!("page {page_id} at {lsn} is {actual:?}, not {expected:?}"));
        }
    }
}
