//! Runs PostgreSQL's own regression and isolation suites on a primary with tiny shared buffers.
//!
//! `SURGEPAGE_POSTGRES_SOURCE` names a PostgreSQL 18.6 source tree in which `./configure && make &&
//! make -C src/test/isolation` has run.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use surgepage_postgres_process::Endpoint;

use crate::harness::{TestDatabase, run_amcheck};

const OPTIONS: [&str; 2] = ["-cshared_buffers=4MB", "-cmax_prepared_transactions=10"];

/// Tests of statements that a compute node refuses: `ALTER DATABASE SET TABLESPACE`.
const EXCLUDED_TESTS: [&str; 1] = ["database"];

/// The one line in which the `tablespace` test may differ.
const EXPECTED_REFUSAL: &str = "+ERROR:  surgepage does not support a tablespace LOCATION";

#[test]
#[ignore = "needs SURGEPAGE_POSTGRES_SOURCE, and takes minutes"]
fn regression_and_isolation_suites_pass() -> Result<()> {
    let source = PathBuf::from(
        std::env::var("SURGEPAGE_POSTGRES_SOURCE").context("SURGEPAGE_POSTGRES_SOURCE")?,
    );
    let database = TestDatabase::create(|_| {})?.context("PostgreSQL is not installed")?;
    let primary = database.start_node(&OPTIONS)?;
    // Feedback would delay VACUUM, on which the expected query plans depend.
    let read_node =
        database.start_node(&[OPTIONS[0], "--read-node", "-chot_standby_feedback=off"])?;
    let regression_result = run_suite(
        &primary.endpoint,
        &source.join("src/test/regress"),
        "pg_regress",
        "parallel_schedule",
    );
    let isolation_result = run_suite(
        &primary.endpoint,
        &source.join("src/test/isolation"),
        "pg_isolation_regress",
        "isolation_schedule",
    );

    let expected_dump = dump_databases(&primary.endpoint)?;
    read_node.endpoint.wait_for_replay(&primary.endpoint)?;
    assert!(dump_databases(&read_node.endpoint)? == expected_dump, "the read node's dump differs");
    drop(primary);
    let primary = database.start_node(&OPTIONS)?;
    assert!(dump_databases(&primary.endpoint)? == expected_dump, "the new primary's dump differs");
    regression_result.and(isolation_result).and(run_amcheck(&primary.endpoint))
}

fn run_suite(endpoint: &Endpoint, suite: &Path, driver: &str, schedule_name: &str) -> Result<()> {
    let output_directory = tempfile::tempdir()?;
    let schedule = std::fs::read_to_string(suite.join(schedule_name))?;
    let remove_excluded = |line: &str| {
        line.split(' ').filter(|name| !EXCLUDED_TESTS.contains(name)).collect::<Vec<_>>().join(" ")
            + "\n"
    };
    std::fs::write(
        output_directory.path().join("schedule"),
        schedule.lines().map(remove_excluded).collect::<String>(),
    )?;
    endpoint.installation.account.take_ownership(output_directory.path())?;
    let mut command = endpoint.create_command(&suite.join(driver).to_string_lossy());
    command.current_dir(&output_directory).arg("--schedule=schedule");
    command.arg("--bindir").arg(&endpoint.installation.bin_directory);
    let status = command.arg("--inputdir").arg(suite).arg("--dlpath").arg(suite).status()?;
    if !status.success() {
        let differences =
            std::fs::read_to_string(output_directory.path().join("regression.diffs"))?;
        // The file header, and one replaced line.
        let line_count = differences.lines().filter(|line| line.starts_with(['+', '-'])).count();
        ensure!(
            line_count == 4 && differences.contains(EXPECTED_REFUSAL),
            "{driver}:\n{differences}"
        );
    }
    Ok(())
}

/// Returns the sorted lines of a dump, without the state that WAL does not carry exactly.
fn dump_databases(endpoint: &Endpoint) -> Result<Vec<String>> {
    let dump =
        endpoint.run_program("pg_dumpall", &["--no-unlogged-table-data", "--restrict-key=x"])?;
    let mut lines: Vec<_> = dump
        .lines()
        .filter(|line| !line.starts_with("SELECT pg_catalog.setval"))
        .map(str::to_owned)
        .collect();
    lines.sort();
    Ok(lines)
}
