//! Records a workload on a temporary primary as a capture.

use anyhow::Result;
use surgepage_postgres::capture::{CapturedWal, PageSet};
use surgepage_postgres_process::{Endpoint, Installation, TemporaryServer};

/// Scripts that together write every record type that changes a page.
pub const RECORD_TYPE_SCRIPTS: [&str; 5] = [
    include_str!("sql/heap.sql"),
    include_str!("sql/storage.sql"),
    include_str!("sql/btree.sql"),
    include_str!("sql/hash_gin.sql"),
    include_str!("sql/gist_spgist_brin.sql"),
];

/// A primary that archives its WAL into a base backup of itself.
pub struct Recording {
    pub primary: TemporaryServer,
    pub backup: TemporaryServer,
    /// The backup's pages.
    pub database: PageSet,
    pub wal: CapturedWal,
}

impl Recording {
    /// Starts recording. The capture is complete once the primary has stopped.
    pub fn start(installation: &Installation, settings: &[&str]) -> Result<Self> {
        let mut primary = TemporaryServer::create(installation, &["--wal-segsize=4"])?;
        primary.append_settings(&[
            "fsync = off",
            "archive_mode = on",
            "max_prepared_transactions = 2",
        ])?;
        primary.append_settings(settings)?;
        primary.start()?;
        let backup = primary.take_base_backup()?;
        let database = PageSet::read_directory(&backup.data_directory)?;
        let wal = CapturedWal::open(&backup.data_directory)?;
        let directory = backup.data_directory.display();
        primary.endpoint.run_sql(&format!(
            "ALTER SYSTEM SET archive_command =
                 'cp %p {directory}/segment && mv {directory}/segment {directory}/pg_wal/%f';
             SELECT pg_reload_conf();"
        ))?;
        Ok(Self { primary, backup, database, wal })
    }
}

pub fn run_record_type_scripts(endpoint: &Endpoint) -> Result<()> {
    for script in RECORD_TYPE_SCRIPTS {
        endpoint.run_sql(script)?;
    }
    Ok(())
}

pub fn run_ledger(endpoint: &Endpoint) -> Result<()> {
    endpoint.run_sql(include_str!("sql/ledger.sql"))?;
    Ok(())
}

pub fn run_pgbench(endpoint: &Endpoint) -> Result<()> {
    endpoint.run_program("pgbench", &["--initialize", "--quiet"])?;
    endpoint.run_program("pgbench", &["--client=4", "--transactions=1000"])?;
    Ok(())
}

/// Describes the first bytes at which two pages differ.
pub fn describe_difference(actual: &[u8], expected: &[u8]) -> String {
    let offsets = (0..actual.len()).filter(|&offset| actual[offset] != expected[offset]);
    let describe_byte =
        |offset: usize| format!("{offset}: {:02x}, not {:02x}", actual[offset], expected[offset]);
    offsets.take(12).map(describe_byte).collect::<Vec<_>>().join("; ")
}
