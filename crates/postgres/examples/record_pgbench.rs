//! Records pgbench on a temporary PostgreSQL server as a capture.

use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result};
use clap::Parser;
use surgepage_postgres_process::{Installation, TemporaryServer};

/// Records pgbench as a capture, for the replay_speed example and `surgepage bench --capture`.
#[derive(Parser)]
struct Options {
    /// The directory to create, on the same file system as TMPDIR
    output_directory: PathBuf,
    /// pgbench's scale factor
    #[arg(long, default_value_t = 50)]
    scale: u32,
    /// A line of postgresql.conf, such as full_page_writes=off
    #[arg(long = "set", value_name = "NAME=VALUE")]
    settings: Vec<String>,
    /// The arguments of the recorded pgbench run
    #[arg(last = true, default_values = ["--client=8", "--jobs=4", "--transactions=125000"])]
    pgbench_arguments: Vec<String>,
}

fn main() -> Result<()> {
    let options = Options::parse();
    let mut settings = vec![
        "fsync = off",
        "synchronous_commit = off",
        "shared_buffers = 1GB",
        "max_wal_size = 100GB",
        "checkpoint_timeout = 1d",
        "wal_recycle = off",
    ];
    settings.extend(options.settings.iter().map(String::as_str));
    let mut primary = TemporaryServer::start_new(&Installation::find_or_install()?, &settings)?;
    let endpoint = &primary.endpoint;
    endpoint.run_program("pgbench", &["--initialize", &format!("--scale={}", options.scale)])?;
    let backup = primary.take_base_backup()?;
    let mut arguments = vec!["--no-vacuum", "--protocol=prepared"];
    arguments.extend(options.pgbench_arguments.iter().map(String::as_str));
    println!("{}", endpoint.run_program("pgbench", &arguments)?);
    endpoint.run_sql("SELECT pg_switch_wal()")?;
    primary.stop_immediately()?;

    let wal_directory = backup.data_directory.join("pg_wal");
    fs::remove_dir_all(&wal_directory)?;
    fs::rename(primary.data_directory.join("pg_wal"), wal_directory)?;
    fs::rename(&backup.data_directory, &options.output_directory)
        .with_context(|| format!("cannot create {}", options.output_directory.display()))
}
