//! `surgepage postgres stream` and `pg_receivewal` as the synchronous standby of a stock primary.

use std::process::{Child, Command, Stdio};
use std::time::Instant;

use anyhow::{Context, Result};
use surgepage_local_postgres::LocalDatabase;
use surgepage_postgres_process::{Endpoint, TemporaryServer};
use surgepage_protocol::NodeId;

/// The unit of the times in `/proc/PID/stat`.
const TICKS_PER_SECOND: f64 = 100.0;

/// Alternate a stream with pg_receivewal: first on a backlog, and then under pgbench -N
#[derive(clap::Args)]
pub struct Arguments {
    /// How many single-row inserts make up each backlog
    #[arg(long, default_value_t = 5_000_000)]
    backlog_records: u32,
    #[arg(long, value_delimiter = ',', default_value = "1,16")]
    clients: Vec<u32>,
    #[arg(long, default_value_t = 3)]
    seconds: u32,
    #[arg(long, default_value_t = 3)]
    repeats: u32,
}

/// A process that receives WAL. Dropping it kills the process.
struct Receiver(Child);

impl Receiver {
    /// Starts `command`, and waits until it has confirmed all of the primary's WAL.
    fn start(command: &mut Command, name: &str, primary: &Endpoint) -> Result<Self> {
        let lsn = primary.run_sql("select pg_logical_emit_message(true, '', '')")?;
        let receiver = Self(command.stderr(Stdio::null()).spawn()?);
        primary.run_sql(&format!(
            "set statement_timeout = '5min'; do $$ begin while not exists (select from \
             pg_stat_replication where application_name = '{name}' and flush_lsn >= '{lsn}') \
             loop perform pg_sleep(0.002); commit; end loop; end $$"
        ))?;
        Ok(receiver)
    }
}

impl Drop for Receiver {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

/// Runs the benchmark on `server`, which `database` has imported.
pub fn run(
    database: &LocalDatabase,
    mut server: TemporaryServer,
    arguments: &Arguments,
) -> Result<()> {
    server.append_settings(&[
        "shared_buffers = 1GB",
        "full_page_writes = off",
        "autovacuum = off",
        "synchronous_standby_names = '*'",
        "synchronous_commit = local",
    ])?;
    server.start()?;
    let primary = &server.endpoint;
    let mut receivers = create_commands(database, &server)?;
    crate::load_tables(primary, 10)?;
    for _ in 0..arguments.repeats {
        for (name, command) in &mut receivers {
            Receiver::start(command, name, primary)?;
        }
        let start = primary.run_sql("select pg_current_wal_lsn()")?;
        let backlog_megabytes: f64 = (primary.run_sql(&format!(
            "create table backlog (id int, amount bigint);
             insert into backlog select n, n from generate_series(1, {}) n; drop table backlog;
             select (pg_current_wal_lsn() - '{start}') / 1e6",
            arguments.backlog_records
        ))?)
        .parse()?;
        for (name, command) in &mut receivers {
            let (start_time, initial_log_seconds) =
                (Instant::now(), sum_log_cpu_seconds(database)?);
            let receiver = Receiver::start(command, name, primary)?;
            println!(
                "{name}: {backlog_megabytes:.0} MB at {:.0} MB/s, CPU seconds {:.2} + {:.2} in the log",
                backlog_megabytes / start_time.elapsed().as_secs_f64(),
                read_cpu_seconds(receiver.0.id())?,
                sum_log_cpu_seconds(database)? - initial_log_seconds,
            );
        }
        for (name, command) in &mut receivers {
            let _receiver = Receiver::start(command, name, primary)?;
            println!("{name}: tps {:.0?}", measure_commit_rates(primary, arguments)?);
        }
    }
    Ok(())
}

/// Creates each receiver's slot, and returns its application name and its command.
fn create_commands(
    database: &LocalDatabase,
    server: &TemporaryServer,
) -> Result<[(&'static str, Command); 2]> {
    let Endpoint { socket_directory, port, .. } = &server.endpoint;
    let mut stream = database.create_command("stream");
    stream.arg(format!("--primary=host={} port={port}", socket_directory.display()));
    let wal_directory = server.directory.path().join("received");
    std::fs::create_dir(&wal_directory)?;
    database.installation.account.take_ownership(&wal_directory)?;
    let mut receive_wal = server.endpoint.create_command("pg_receivewal");
    receive_wal.args(["--synchronous", "--slot=pg_receivewal", "--directory"]).arg(wal_directory);
    let receivers = [("pg_receivewal", receive_wal), ("surgepage", stream)];
    for (name, _) in &receivers {
        let query = format!("select pg_create_physical_replication_slot('{name}', true)");
        server.endpoint.run_sql(&query)?;
    }
    Ok(receivers)
}

/// Returns the rate of synchronous commits for each client count.
fn measure_commit_rates(primary: &Endpoint, arguments: &Arguments) -> Result<Vec<f64>> {
    primary.run_sql("alter role postgres set synchronous_commit = on")?;
    let mut rates = Vec::new();
    for client_count in &arguments.clients {
        let options = format!(
            "--skip-some-updates --no-vacuum --protocol=prepared --client={client_count} --jobs=4 \
             --time={}",
            arguments.seconds
        );
        let run = primary.run_pgbench(&options.split(' ').collect::<Vec<_>>())?;
        rates.push(run.transactions_per_second);
    }
    primary.run_sql("alter role postgres reset synchronous_commit")?;
    Ok(rates)
}

fn sum_log_cpu_seconds(LocalDatabase { cluster, .. }: &LocalDatabase) -> Result<f64> {
    let nodes = cluster.get_config().log_replicas.iter().map(|entry| NodeId::LogReplica(entry.id));
    nodes.map(|node| read_cpu_seconds(cluster.get_pid(node).context("a replica has exited")?)).sum()
}

fn read_cpu_seconds(process_id: u32) -> Result<f64> {
    let text = std::fs::read_to_string(format!("/proc/{process_id}/stat"))?;
    // User and system time are the 12th and 13th fields after the program's name.
    let fields = text.rsplit(") ").next().unwrap_or_default().split(' ').skip(11).take(2);
    Ok(fields.map(str::parse::<f64>).sum::<Result<f64, _>>()? / TICKS_PER_SECOND)
}
