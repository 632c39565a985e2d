//! Times reads of old positions, branches, restores and rebuilds, with the archive on an S3 server
//! that takes 20 ms longer for each request. It checks every page. It needs `weed` on `PATH`.

mod database;
mod object_store;
mod uploads;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use clap::Parser;
use fastrand::Rng;
use surgepage_archive::{
    Archive, IndexPlan, PageReader, ReaderOptions, SegmentRange, import_pages,
};
use surgepage_client::{Client, PageId, Position};
use surgepage_format::PAGE_SIZE;
use surgepage_format::native::NativeFormat;
use surgepage_local_cluster::{ClusterLayout, LocalCluster, NodeId};
use surgepage_protocol::page_interval::PageContent;
use tokio::process::Command;
use tokio::time::sleep;

use self::database::{Database, InitialPages};
use self::object_store::{Delays, ObjectStore};

const TIMEOUT: Duration = Duration::from_secs(600);

#[derive(Parser)]
struct Arguments {
    /// An empty directory for all data
    directory: PathBuf,
    #[arg(long, default_value_t = 300)]
    database_mb: u64,
    /// The incompressible bytes of each page
    #[arg(long, default_value_t = PAGE_SIZE / 2)]
    random_page_bytes: usize,
    /// With 0, the source never starts, and only a branch and a restore are timed
    #[arg(long, default_value_t = 300)]
    log_mb: u64,
    #[arg(long, default_value_t = 300)]
    read_count: usize,
    /// How often every page server is wiped
    #[arg(long, default_value_t = 1)]
    rebuild_count: u32,
    /// Time no branch and no restore
    #[arg(long)]
    no_copies: bool,
    /// The memory_limit of a page server for each worker
    #[arg(long, default_value = "512MiB")]
    memory_per_core: ByteSize,
    #[arg(long, default_value_t = 2)]
    page_servers: u32,
    #[arg(long, default_value_t = 1)]
    cores_per_server: u16,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Time only the uploads of a log with this rate, with 1 in 200 requests stalled
    #[arg(long)]
    upload_mb_per_second: Option<f64>,
    #[arg(long, default_value_t = 20)]
    upload_seconds: u64,
    /// The time that each request takes longer while uploads are timed
    #[arg(long, default_value_t = 50)]
    request_ms: u64,
    /// The upload rate of each connection
    #[arg(long, default_value_t = f64::INFINITY)]
    connection_mb_per_second: f64,
}

struct Measurement {
    arguments: Arguments,
    binary: PathBuf,
    store: ObjectStore,
    database: Database,
    random: Rng,
}

#[tokio::main]
async fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let page_count = (arguments.database_mb * 1_000_000 / PAGE_SIZE as u64) as u32;
    let initial = InitialPages { page_count, random_bytes: arguments.random_page_bytes };
    let (request, stall_probability) = match arguments.upload_mb_per_second {
        Some(_) => (Duration::from_millis(arguments.request_ms), 1.0 / 200.0),
        None => (Duration::from_millis(20), 0.0),
    };
    let bytes_per_second = arguments.connection_mb_per_second * 1e6;
    let delays = Delays { request, stall_probability, bytes_per_second };
    let mut measurement = Measurement {
        binary: std::env::current_exe()?.with_file_name("../surgepage"),
        store: ObjectStore::start(&arguments.directory.join("s3"), delays).await?,
        database: Database::new(initial),
        random: Rng::with_seed(arguments.seed),
        arguments,
    };
    let source = measurement.create_cluster("source")?;
    let start_time = Instant::now();
    import_pages(source.get_config(), Arc::new(initial)).await?;
    measurement.print_step("import", start_time);
    if let Some(rate) = measurement.arguments.upload_mb_per_second {
        let write_time = Duration::from_secs(measurement.arguments.upload_seconds);
        uploads::time_uploads(&source, rate * 1e6, write_time).await?;
        measurement.print_step("uploads", start_time);
        return Ok(());
    }
    if measurement.arguments.log_mb > 0 {
        source.start_all()?;
        source.wait_until_ready(TIMEOUT).await?;
        measurement.write_log(&source).await?;
        measurement.time_old_reads(&source).await?;
        for _ in 0..measurement.arguments.rebuild_count {
            measurement.time_rebuild(&source).await?;
        }
    }
    if measurement.arguments.no_copies {
        return Ok(());
    }
    measurement.time_new_cluster(&source, &["branch", "create"]).await?;
    source.kill_all();
    measurement.time_new_cluster(&source, &["restore", "--no-wait"]).await
}

fn format_latencies(mut latencies: Vec<Duration>) -> String {
    latencies.sort();
    let [p50, p99, max] =
        [50, 99, 100].map(|percent| latencies[(latencies.len() - 1) * percent / 100]);
    format!("p50 {p50:.0?}, p99 {p99:.0?}, max {max:.0?}")
}

fn list_page_servers(cluster: &LocalCluster) -> impl Iterator<Item = NodeId> {
    cluster.list_nodes().into_iter().filter(|node| matches!(node, NodeId::PageServer(_)))
}

impl Measurement {
    fn create_cluster(&self, name: &str) -> Result<LocalCluster> {
        let (workers_per_server, defaults) =
            (self.arguments.cores_per_server, ClusterLayout::default());
        let memory_limit = self.arguments.memory_per_core * workers_per_server;
        let page_server_count = self.arguments.page_servers;
        let layout =
            ClusterLayout { page_server_count, workers_per_server, memory_limit, ..defaults };
        Ok(LocalCluster::create(
            &self.binary,
            &self.arguments.directory.join(name),
            &layout,
            |config| {
                (config.is_imported, config.history) = (Some(true), Duration::from_secs(2));
                config.archive = Some(self.store.build_config(name));
            },
        )?)
    }

    fn print_step(&self, name: &str, start_time: Instant) {
        println!("{name}: {:.2?}; {}", start_time.elapsed(), self.store.traffic.take_summary(1.0));
    }

    async fn check_page(
        &self,
        client: &Client,
        block: u32,
        position: Position,
    ) -> Result<Duration> {
        let start_time = Instant::now();
        let page = client.get_page(PageId::new(1, block), position).await?;
        let (latency, expected) =
            (start_time.elapsed(), self.database.compute_page(block, position));
        ensure!(page.as_deref() == Some(&expected[..]), "block {block} is wrong at {position}");
        Ok(latency)
    }

    async fn write_log(&mut self, cluster: &LocalCluster) -> Result<()> {
        let (client, start_time) = (cluster.create_client()?.with_timeout(TIMEOUT), Instant::now());
        self.store.traffic.take_summary(1.0);
        let writer = client.open_writer().await?;
        while self.database.end.0 < self.arguments.log_mb * 1_000_000 {
            self.database.append_batch(&writer, &mut self.random).await?;
        }
        println!("log: {:.2?}", start_time.elapsed());
        let archive = Archive::open(cluster.get_config()).await?;
        let log = SegmentRange { start: Position(0), end: self.database.end };
        loop {
            let plan = IndexPlan::new(archive.list_runs().await?, log);
            let has_whole_runs = plan.list_unindexed_ranges().all(|range| range.end == log.end);
            if has_whole_runs
                && plan.list_merge_ranges(1).next().is_none()
                && archive.find_log_end().await? == log.end
            {
                self.print_step("log and index", start_time);
                return Ok(());
            }
            sleep(Duration::from_secs(1)).await;
        }
    }

    /// Half of the reads follow the writes' distribution, so they include the hot pages.
    fn choose_old_read(&mut self) -> (u32, Position) {
        let block = match self.random.bool() {
            true => self.database.choose_written_block(&mut self.random),
            false => self.random.u32(..self.database.initial.page_count),
        };
        (block, Position(self.random.u64(..self.database.end.0)))
    }

    async fn time_old_reads(&mut self, cluster: &LocalCluster) -> Result<()> {
        let (read_count, archive) =
            (self.arguments.read_count, Archive::open(cluster.get_config()).await?);
        let format = Arc::new(NativeFormat::default());
        let options = ReaderOptions {
            format,
            cache_bytes: 100 << 20,
            runs_in_flight: 64,
            segments_in_flight: 4,
        };
        archive.get_lineage().await?;
        let mut latencies = Vec::new();
        for _ in 0..read_count {
            let ((block, position), start_time) = (self.choose_old_read(), Instant::now());
            let reader = PageReader::new(archive.clone(), options.clone());
            let content = reader.read_page(PageId::new(1, block), position, &[]).await?;
            latencies.push(start_time.elapsed());
            ensure!(
                content == PageContent::Image(self.database.compute_page(block, position).into())
            );
        }
        let traffic = self.store.traffic.take_summary(read_count as f64);
        println!("old reads, each with empty caches: {}; {traffic}", format_latencies(latencies));
        let (client, mut latencies) = (cluster.create_client()?.with_timeout(TIMEOUT), Vec::new());
        for _ in 0..read_count {
            let (block, position) = self.choose_old_read();
            latencies.push(self.check_page(&client, block, position).await?);
        }
        let traffic = self.store.traffic.take_summary(read_count as f64);
        println!("a cluster's first old reads: {}; {traffic}", format_latencies(latencies));
        Ok(())
    }

    async fn time_rebuild(&mut self, cluster: &LocalCluster) -> Result<()> {
        list_page_servers(cluster).try_for_each(|node| cluster.wipe(node))?;
        let (client, start_time) = (cluster.create_client()?.with_timeout(TIMEOUT), Instant::now());
        cluster.start_all()?;
        self.check_page(&client, 0, self.database.end).await?;
        println!("first page after a wipe: {:.2?}", start_time.elapsed());
        cluster.wait_until_ready(TIMEOUT).await?;
        self.print_step("rebuild", start_time);
        Ok(())
    }

    async fn time_new_cluster(&mut self, source: &LocalCluster, command: &[&str]) -> Result<()> {
        let (name, position) = (command[0], self.database.end);
        let target_path = self.create_cluster(name)?.get_config_path();
        let start_time = Instant::now();
        self.store.traffic.take_summary(1.0);
        let mut process = Command::new(&self.binary);
        process.args(command).arg("--cluster").arg(source.get_config_path());
        process.args(["--position", &position.to_string(), "--target"]).arg(&target_path);
        let output = process.output().await?;
        ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        self.print_step(&format!("{name} command"), start_time);
        let cluster =
            LocalCluster::open(&self.binary, target_path.parent().unwrap_or(Path::new(".")))?;
        cluster.start_all()?;
        cluster.wait_until_usable(TIMEOUT).await?;
        let client = cluster.create_client()?.with_timeout(TIMEOUT);
        self.check_page(&client, 0, position).await?;
        self.print_step(&format!("{name} to the first page"), start_time);
        let blocks =
            Vec::from_iter((0..100).map(|_| self.random.u32(..self.database.initial.page_count)));
        for label in ["first", "repeated"] {
            let mut latencies = Vec::new();
            for &block in &blocks {
                latencies.push(self.check_page(&client, block, position).await?);
            }
            println!("{name}, {label} reads: {}", format_latencies(latencies));
        }
        if name == "restore" && self.arguments.log_mb > 0 {
            while Archive::open(cluster.get_config()).await?.get_source().is_some() {
                sleep(Duration::from_millis(500)).await;
            }
            self.print_step("restore to independence", start_time);
        }
        cluster.kill_all();
        Ok(std::fs::remove_dir_all(self.arguments.directory.join(name))?)
    }
}
