//! Benchmarks of compute nodes and of streaming. Every directory is under `TMPDIR`. Run
//! `cargo build --release` first, then `cargo run --release --example compute_bench -- --help`.

mod multixacts;
mod orders;
mod partitions;
mod queries;
mod read_nodes;
mod servers;
mod start_time;
mod stream;
mod throughput;

use anyhow::Result;
use bytesize::ByteSize;
use clap::Parser;
use surgepage_local_cluster::{ClusterLayout, LocalCluster};
use surgepage_local_postgres::LocalDatabase;
use surgepage_postgres_process::{Installation, TemporaryServer};

#[derive(Parser)]
struct Options {
    #[arg(long, global = true, default_value_t = 3)]
    log_replicas: u32,
    #[command(subcommand)]
    benchmark: Benchmark,
}

#[derive(clap::Subcommand)]
enum Benchmark {
    Throughput(throughput::Arguments),
    Queries(queries::Arguments),
    Orders(orders::Arguments),
    Partitions(partitions::Arguments),
    StartTime(start_time::Arguments),
    Multixacts(multixacts::Arguments),
    ReadNodes(read_nodes::Arguments),
    Stream(stream::Arguments),
}

#[tokio::main]
async fn main() -> Result<()> {
    let Options { log_replicas, benchmark } = Options::parse();
    let binary = std::env::current_exe()?.with_file_name("../surgepage");
    let directory = tempfile::tempdir()?;
    let layout = ClusterLayout {
        log_replica_count: log_replicas,
        workers_per_server: 2,
        memory_limit: ByteSize::gib(2),
        ..Default::default()
    };
    let cluster = LocalCluster::create(&binary, directory.path(), &layout, |_| {})?;
    let initial_database = TemporaryServer::create(&Installation::find_or_install()?, &[])?;
    let database = LocalDatabase::import(&binary, cluster, &initial_database).await?;
    match benchmark {
        Benchmark::Throughput(arguments) => throughput::run(&database, &arguments),
        Benchmark::Queries(arguments) => queries::run(&database, &arguments),
        Benchmark::Orders(arguments) => orders::run(&database, &arguments),
        Benchmark::Partitions(arguments) => partitions::run(&database, &arguments),
        Benchmark::StartTime(arguments) => start_time::run(&database, &arguments),
        Benchmark::Multixacts(arguments) => multixacts::run(&database, &arguments),
        Benchmark::ReadNodes(arguments) => read_nodes::run(&database, &arguments).await,
        Benchmark::Stream(arguments) => stream::run(&database, initial_database, &arguments),
    }
}

/// Creates pgbench's tables, about 15 MB for each unit of `scale`.
fn load_tables(endpoint: &surgepage_postgres_process::Endpoint, scale: u32) -> Result<()> {
    endpoint.run_program("pgbench", &["--initialize", "--quiet", &format!("--scale={scale}")])?;
    Ok(endpoint.run_sql("checkpoint").map(drop)?)
}
