//! Replays a capture with stock PostgreSQL recovery and with the page store, alternately.

mod store_driver;

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use clap::Parser;
use surgepage_format::Position;
use surgepage_postgres::capture::{CapturedWal, PageSet};
use surgepage_postgres::wal::{Frame, WalReader};
use surgepage_postgres_process::{Installation, TemporaryServer, run_command};

use crate::store_driver::StoreDriver;

const BATCH_BYTES: usize = 64 << 10;

/// Compares replay speeds. Run it under `taskset` with one CPU, and with TMPDIR on tmpfs.
#[derive(Parser)]
struct Options {
    /// A capture, such as the record_pgbench example writes
    capture_directory: PathBuf,
    /// How many times to run each side
    #[arg(long, default_value_t = 3)]
    runs: u32,
    /// The apply lag at which the store replays a page. Everything is replayed at the end
    #[arg(long, default_value = "50GB")]
    apply_lag: ByteSize,
    /// Runs only the store, for profiling
    #[arg(long)]
    skip_postgres: bool,
}

/// A capture's WAL, as one file of batches.
struct Log {
    file: tempfile::NamedTempFile,
    start: Position,
    batch_lengths: Vec<usize>,
    record_count: u64,
}

impl Log {
    /// Reads the WAL, and also applies it to `database`.
    fn read_capture(directory: &Path, database: &mut PageSet) -> Result<Self> {
        let mut wal = CapturedWal::open(directory)?;
        let (file, start) = (tempfile::NamedTempFile::new()?, wal.get_position());
        let mut log = Self { file, start, batch_lengths: Vec::new(), record_count: 0 };
        while let Some((start, batch)) = wal.read_batch(BATCH_BYTES)? {
            std::io::Write::write_all(&mut log.file, batch)?;
            log.batch_lengths.push(batch.len());
            database.apply_batch(start, batch)?;
            let mut reader = WalReader::new(start, batch, None);
            while let Frame::Record { .. } = reader.read_frame(&mut Vec::new())? {
                log.record_count += 1;
            }
        }
        Ok(log)
    }

    fn print_rate(&self, label: &str, seconds: f64) {
        let megabytes = self.batch_lengths.iter().sum::<usize>() as f64 / 1e6;
        println!(
            "{label:36} {seconds:6.3} s {:7.0} MB/s {:6.2} million records/s",
            megabytes / seconds,
            self.record_count as f64 / 1e6 / seconds
        );
    }
}

/// Reads `path` once. The kernel charges a file's first read for activating its cached pages.
fn warm_up_file(path: &Path) -> Result<()> {
    std::io::copy(&mut fs::File::open(path)?, &mut std::io::sink())?;
    Ok(())
}

/// Returns the number after `marker` on the first line of `log` that contains `message`.
fn parse_logged_seconds(log: &str, message: &str, marker: &str) -> Option<f64> {
    let line = log.lines().find(|line| line.contains(message))?;
    line.split_once(marker)?.1.split_once(' ')?.0.parse().ok()
}

/// Returns the seconds that PostgreSQL logs: redo's user CPU time and elapsed time, and the time
/// to write the pages afterwards.
fn run_postgres(installation: &Installation, capture_directory: &Path) -> Result<[f64; 3]> {
    let mut server = TemporaryServer::create(installation, &[])?;
    fs::remove_dir_all(&server.data_directory)?;
    run_command(Command::new("cp").arg("-a").arg(capture_directory).arg(&server.data_directory))?;
    installation.account.take_ownership(&server.data_directory)?;
    server.append_settings(&["shared_buffers = 4GB", "recovery_prefetch = off"])?;
    for entry in fs::read_dir(server.data_directory.join("pg_wal"))? {
        let path = entry?.path();
        if path.is_file() {
            warm_up_file(&path)?;
        }
    }
    server.start()?;
    let log = server.read_log();
    let get_seconds = |message, marker| {
        parse_logged_seconds(&log, message, marker)
            .with_context(|| format!("the server's log lacks {message:?}:\n{log}"))
    };
    Ok([
        get_seconds("redo done", "user: ")?,
        get_seconds("redo done", "elapsed: ")?,
        get_seconds("checkpoint complete", "write=")?,
    ])
}

fn main() -> Result<()> {
    let options = Options::parse();
    let installation = Installation::find_or_install()?;
    let backup = PageSet::read_directory(&options.capture_directory)?;
    let mut expected = backup.clone();
    let log = Log::read_capture(&options.capture_directory, &mut expected)?;
    warm_up_file(log.file.path())?;
    println!("{} pages, {} records", backup.pages.len(), log.record_count);
    for _ in 0..options.runs {
        if !options.skip_postgres {
            let [user, redo, write] = run_postgres(&installation, &options.capture_directory)?;
            log.print_rate("PostgreSQL, user CPU time", user);
            log.print_rate("PostgreSQL, without writing files", redo);
            log.print_rate("PostgreSQL, with writing files", redo + write);
        }
        let mut driver = StoreDriver::load_backup(&backup, log.start)?;
        let times = driver.replay_log(&log, options.apply_lag.as_u64())?;
        log.print_rate("surgepage, decoding alone", times.decode.as_secs_f64());
        let processing_time = times.total - times.read - times.write;
        log.print_rate("surgepage, without file I/O", processing_time.as_secs_f64());
        log.print_rate(
            "surgepage, without writing files",
            (times.total - times.write).as_secs_f64(),
        );
        log.print_rate("surgepage, with writing files", times.total.as_secs_f64());
        let equal_count = driver.count_equal_pages(&expected)?;
        ensure!(equal_count == expected.pages.len(), "only {equal_count} pages are right");
    }
    Ok(())
}
