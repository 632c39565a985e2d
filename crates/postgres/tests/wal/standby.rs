//! Compares every page, without masks, with the files of a stock standby at the same LSN.

use std::collections::BTreeSet;
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;
use std::process::Command;
use std::{fs, mem};

use anyhow::{Context, Result, ensure};
use surgepage_format::{PAGE_SIZE, Page, PageId, Position, RecordFormat};
use surgepage_postgres::capture::PageSet;
use surgepage_postgres::{Fork, Lsn, PostgresFormat, RelationFile};
use surgepage_postgres_process::{Endpoint, Installation, TemporaryServer, run_command};

use crate::mask::{clear_tuples_deleted_flag, lacks_tuples_deleted_flag};
use crate::recording::{self, Recording, describe_difference};

fn get_insert_position(endpoint: &Endpoint) -> Result<Position> {
    let lsn: Result<Lsn, _> = endpoint.run_sql("SELECT pg_current_wal_insert_lsn()")?.parse();
    Ok(lsn.map_err(anyhow::Error::msg)?.0)
}

/// Returns the page, with zeros for what the WAL does not describe: an extension of a relation by
/// an empty page.
fn get_logged_page(database: &PageSet, page_id: PageId, fork: Fork) -> Page {
    let is_unused_map_page =
        |page: &Page| fork == Fork::VisibilityMap && page[..8] == [0; 8] && page[24..] == [0; 8168];
    let page = database.pages.get(&page_id).filter(|page| !is_unused_map_page(page));
    page.map_or([0; PAGE_SIZE], |page| **page)
}

/// Returns how many pages were compared.
fn compare_databases(
    replayed: &PageSet,
    standby: &PageSet,
    lacks_gist_flag: bool,
) -> Result<usize> {
    let page_ids: BTreeSet<_> = replayed.pages.keys().chain(standby.pages.keys()).collect();
    let mut page_count = 0;
    for &page_id in page_ids {
        let file = RelationFile::from_file_id(page_id.file).context("invalid file id")?;
        let init_page_id = file.with_fork(Fork::Init).get_page_id(0);
        let is_unlogged = file.fork == Fork::Main && standby.pages.contains_key(&init_page_id);
        if file.fork == Fork::FreeSpaceMap || is_unlogged {
            continue;
        }
        let mut actual = get_logged_page(replayed, page_id, file.fork);
        if lacks_gist_flag {
            clear_tuples_deleted_flag(&mut actual);
        }
        PostgresFormat.finish_page(page_id, &mut actual);
        let expected = get_logged_page(standby, page_id, file.fork);
        ensure!(
            actual == expected,
            "block {} of {file}: {}",
            page_id.block,
            describe_difference(&actual, &expected)
        );
        page_count += 1;
    }
    Ok(page_count)
}

/// Runs stock recovery on a copy of the capture up to `lsn`, and returns its files.
fn recover_to_lsn(standby: &mut TemporaryServer, capture: &Path, lsn: Lsn) -> Result<PageSet> {
    let directory = standby.data_directory.clone();
    fs::DirBuilder::new().recursive(true).mode(0o700).create(directory.join("pg_wal"))?;
    let mut copy_command = Command::new("cp");
    for entry in fs::read_dir(capture)? {
        copy_command.args(Some(entry?.path()).filter(|path| !path.ends_with("pg_wal")));
    }
    run_command(copy_command.arg("--recursive").arg(&directory))?;
    fs::write(directory.join("recovery.signal"), "")?;
    standby.endpoint.installation.account.take_ownership(&directory)?;
    // A shutdown in recovery writes no buffers, and a session would set hint bits. So the server
    // takes its end-of-recovery checkpoint, and the failing command then stops it.
    standby.append_settings(&[
        &format!("restore_command = 'ln {}/pg_wal/%f %p'", capture.display()),
        &format!("recovery_target_lsn = '{lsn}'"),
        "recovery_target_inclusive = off",
        "recovery_target_action = promote",
        "recovery_end_command = 'exit 127'",
        "wal_recycle = off",
    ])?;
    let has_failed = standby.run_until_exit().is_err();
    let log = standby.read_log();
    ensure!(has_failed && log.contains("FATAL:  recovery_end_command"), "{log}");
    let database = PageSet::read_directory(&directory)?;
    fs::remove_dir_all(directory)?;
    Ok(database)
}

fn compare_at_random_lsns(settings: &[&str], lsn_count: usize) -> Result<()> {
    let Some(installation) = Installation::find_for_test() else { return Ok(()) };
    let Recording { mut primary, backup: mut standby, mut database, mut wal } =
        Recording::start(&installation, settings)?;
    let lacks_gist_flag = lacks_tuples_deleted_flag(&primary.endpoint)?;
    let first = get_insert_position(&primary.endpoint)?;
    recording::run_record_type_scripts(&primary.endpoint)?;
    recording::run_ledger(&primary.endpoint)?;
    recording::run_pgbench(&primary.endpoint)?;
    let last = get_insert_position(&primary.endpoint)?;
    primary.endpoint.run_sql("CHECKPOINT")?;
    primary.stop()?;

    let mut random = fastrand::Rng::with_seed(1);
    let mut targets: BTreeSet<_> = (0..lsn_count).map(|_| random.u64(first.0..last.0)).collect();
    targets.insert(last.0);
    let capture_directory =
        mem::replace(&mut standby.data_directory, standby.directory.path().join("standby"));
    let mut page_count = 0;
    for target in targets.into_iter().map(Position) {
        while wal.get_position() < target {
            let max_batch_bytes = target.bytes_since(wal.get_position()) as usize;
            let (start, batch) = wal.read_batch(max_batch_bytes)?.context("the WAL ends early")?;
            database.apply_batch(start, batch)?;
        }
        let lsn = Lsn(wal.get_position());
        let expected = recover_to_lsn(&mut standby, &capture_directory, lsn)?;
        page_count += compare_databases(&database, &expected, lacks_gist_flag)
            .context(format!("at LSN {lsn}"))?;
    }
    println!("{page_count} pages compared");
    assert!(page_count > 2000 * lsn_count);
    Ok(())
}

#[test]
fn pages_equal_a_standby_without_full_page_writes() -> Result<()> {
    compare_at_random_lsns(&["full_page_writes = off"], 20)
}

#[test]
fn pages_equal_a_standby_with_pglz_images() -> Result<()> {
    // A small `max_wal_size` causes frequent checkpoints, and so many images.
    let settings = ["wal_compression = pglz", "min_wal_size = 8MB", "max_wal_size = 8MB"];
    compare_at_random_lsns(&settings, 4)
}
