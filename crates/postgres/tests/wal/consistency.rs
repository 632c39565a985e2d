//! Compares the result of every record with the image that `wal_consistency_checking` adds to it.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{env, fs, thread};

use anyhow::{Context, Result, ensure};
use surgepage_format::{PAGE_SIZE, Page, Position};
use surgepage_postgres::capture::PageSet;
use surgepage_postgres::wal::{BlockList, Frame, Record, RecordType, WalReader};
use surgepage_postgres::{Fork, Lsn, RelationFile};
use surgepage_postgres_process::{Endpoint, Installation};

use crate::mask::{clear_tuples_deleted_flag, lacks_tuples_deleted_flag, mask_page};
use crate::recording::{self, Recording, describe_difference};

const GIST_DELETE: RecordType = RecordType { manager: 14, opcode: 1 };

/// PostgreSQL's `gistRedoDeleteRecord` sets `F_TUPLES_DELETED`, but `gistprunepage` on the primary
/// does not. Checks that redo has set the flag, and then gives it the primary's value.
fn reset_tuples_deleted_flag(page: &mut Page, primary_page: &Page) -> Result<()> {
    let (offset, flag) = (PAGE_SIZE - 4, 0x4);
    ensure!(page[offset] & flag != 0, "Gist/DELETE did not set F_TUPLES_DELETED");
    page[offset] &= primary_page[offset] | !flag;
    Ok(())
}

/// Does the regression suite's ALTER DATABASE SET TABLESPACE, whose pages are not in the WAL.
fn copy_database(database: &mut PageSet, main_data: &[u8]) {
    let oids: Vec<_> = main_data.as_chunks().0.iter().copied().map(u32::from_le_bytes).collect();
    let copies = database.pages.iter().filter_map(|(page_id, page)| {
        let file = RelationFile::from_file_id(page_id.file)?;
        let copy = RelationFile { database: oids[0], tablespace: oids[1], ..file };
        ([file.database, file.tablespace] == oids[2..])
            .then(|| (copy.get_page_id(page_id.block), page.clone()))
    });
    let copies: Vec<_> = copies.collect();
    database.pages.extend(copies);
}

#[derive(Default)]
struct Coverage {
    lacks_gist_flag: bool,
    record_count: u64,
    compared_page_count: u64,
    record_types: BTreeSet<RecordType>,
}

impl Coverage {
    /// Applies the one record in `batch` to `database`, and compares the result with its images.
    fn check_record(
        &mut self,
        database: &mut PageSet,
        start: Position,
        batch: &[u8],
    ) -> Result<()> {
        let mut scratch = Vec::new();
        let Frame::Record { bytes, .. } =
            WalReader::new(start, batch, None).read_frame(&mut scratch)?
        else {
            return Ok(());
        };
        let mut blocks = BlockList::new();
        let record = Record::decode(bytes, &mut blocks)?;
        self.record_count += 1;
        database.apply_batch(start, batch)?;
        if record.record_type == RecordType::COPY_DATABASE_FILES {
            copy_database(database, record.main_data);
        }
        for block in record.blocks {
            let Some(image) = block.image else { continue };
            let mut expected = [0; PAGE_SIZE];
            image.restore_page(&mut expected)?;
            let page = database.pages.get_mut(&block.get_page_id()).context("missing page")?;
            if record.record_type == GIST_DELETE {
                reset_tuples_deleted_flag(page, &expected)?;
            }
            let mut actual = **page;
            if self.lacks_gist_flag && record.record_type.manager == GIST_DELETE.manager {
                clear_tuples_deleted_flag(&mut actual);
            }
            if block.file.fork == Fork::VisibilityMap {
                // CREATE DATABASE copies bits that it does not log, so the primary may have more.
                expected[..10].copy_from_slice(&actual[..10]);
                (24..PAGE_SIZE).for_each(|offset| expected[offset] &= actual[offset]);
            } else {
                for page in [&mut actual, &mut expected] {
                    mask_page(record.record_type.get_manager_name(), block.block, page);
                }
            }
            ensure!(
                actual == expected,
                "{} at {}, reference {}, block {} of {}: {}",
                record.record_type,
                Lsn(start),
                block.id,
                block.block,
                block.file,
                describe_difference(&actual, &expected)
            );
            self.compared_page_count += 1;
            self.record_types.insert(record.record_type);
        }
        Ok(())
    }

    fn list_missing_types(&self) -> Vec<String> {
        let missing = RecordType::list_page_changing().filter(|t| !self.record_types.contains(t));
        missing.map(|record_type| record_type.to_string()).collect()
    }
}

/// Checks the WAL while `run_workload` writes it, and deletes each segment that has been read.
fn check_workload(
    installation: &Installation,
    settings: &[&str],
    run_workload: impl FnOnce(&Endpoint) -> Result<()> + Send,
) -> Result<Coverage> {
    // Without full-page writes, no image hides an earlier error or replaces a record's redo.
    let base_settings = ["wal_consistency_checking = all", "full_page_writes = off"];
    let Recording { mut primary, backup: _backup, mut database, mut wal } =
        Recording::start(installation, &[&base_settings, settings].concat())?;
    let mut coverage = Coverage {
        lacks_gist_flag: lacks_tuples_deleted_flag(&primary.endpoint)?,
        ..Default::default()
    };
    thread::scope(|scope| {
        let workload = scope.spawn(|| {
            run_workload(&primary.endpoint)?;
            anyhow::Ok(primary.stop()?)
        });
        let mut segment_path = wal.get_segment_path(wal.get_position());
        loop {
            let is_complete = workload.is_finished();
            match wal.read_batch(0)? {
                Some((start, batch)) => {
                    coverage.check_record(&mut database, start, batch)?;
                    let current_path = wal.get_segment_path(start);
                    if current_path != segment_path {
                        fs::remove_file(std::mem::replace(&mut segment_path, current_path))?;
                    }
                }
                None if is_complete => return workload.join().expect("the workload panicked"),
                None => thread::sleep(Duration::from_millis(20)),
            }
        }
    })?;
    println!(
        "{} records, {} pages compared, {} record types",
        coverage.record_count,
        coverage.compared_page_count,
        coverage.record_types.len(),
    );
    Ok(coverage)
}

#[test]
fn every_record_type_matches_postgres() -> Result<()> {
    let Some(installation) = Installation::find_for_test() else { return Ok(()) };
    let settings = ["wal_compression = lz4", "autovacuum = off"];
    let coverage = check_workload(&installation, &settings, |endpoint| {
        recording::run_record_type_scripts(endpoint)?;
        // Hint records have images only with full-page writes, which a backup forces.
        endpoint.run_sql(
            "CREATE TABLE hinted AS SELECT 1 AS id;
             SELECT pg_backup_start('hint', true); TABLE hinted; SELECT pg_backup_stop(false);",
        )?;
        Ok(())
    })?;
    assert_eq!(coverage.list_missing_types(), [""; 0]);
    assert_eq!(coverage.record_types.len(), 71);
    Ok(())
}

#[test]
fn pgbench_records_match_postgres() -> Result<()> {
    let Some(installation) = Installation::find_for_test() else { return Ok(()) };
    let coverage =
        check_workload(&installation, &["wal_compression = zstd"], recording::run_pgbench)?;
    assert!(coverage.compared_page_count > 16_000);
    Ok(())
}

#[test]
fn ledger_records_match_postgres() -> Result<()> {
    let Some(installation) = Installation::find_for_test() else { return Ok(()) };
    let coverage = check_workload(&installation, &["wal_level = logical"], recording::run_ledger)?;
    assert!(coverage.compared_page_count > 50_000);
    Ok(())
}

#[test]
#[ignore = "needs PostgreSQL's src/test/regress, with regress.so, in POSTGRES_REGRESS_DIRECTORY"]
fn regression_suite_records_match_postgres() -> Result<()> {
    let installation = Installation::find_or_install()?;
    let suite_directory = PathBuf::from(env::var("POSTGRES_REGRESS_DIRECTORY")?);
    let coverage = check_workload(&installation, &["wal_compression = lz4"], |endpoint| {
        run_regression_suite(endpoint, &suite_directory)
    })?;
    println!("missing record types: {:?}", coverage.list_missing_types());
    assert!(coverage.compared_page_count > 1_000_000);
    Ok(())
}

fn run_regression_suite(endpoint: &Endpoint, suite_directory: &Path) -> Result<()> {
    let mut command = endpoint.create_command("../lib/pgxs/src/test/regress/pg_regress");
    command.arg("--bindir").arg(&endpoint.installation.bin_directory);
    command.arg("--inputdir").arg(suite_directory).arg("--dlpath").arg(suite_directory);
    command.arg("--schedule").arg(suite_directory.join("parallel_schedule"));
    let output = command.arg("--outputdir").arg(&endpoint.socket_directory).output()?;
    // The suite's own verdict depends on the locale and the build, and only its WAL matters here.
    let report = String::from_utf8_lossy(&output.stdout);
    println!("{}", report.lines().last().context("pg_regress printed nothing")?);
    Ok(())
}
