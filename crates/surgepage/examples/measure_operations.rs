//! Times operators' procedures on the cluster of a running `bench`, and checks their pages.

use std::path::PathBuf;
use std::time::{Duration, Instant};
use std::{env, fs};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use surgepage_client::{Client, PageId, Position};
use surgepage_format::compute_checksum;
use surgepage_local_cluster::{ClusterLayout, LocalCluster, NodeId};
use surgepage_protocol::control::page_server::ListPages;
use surgepage_protocol::shard::ShardId;
use tokio::process::{Child, Command};
use tokio::time::sleep;

const TIMEOUT: Duration = Duration::from_mins(10);

#[derive(Clone, Copy, clap::ValueEnum)]
enum Procedure {
    /// Adds two page servers, and drains them again
    Rebalance,
    /// Wipes every page server, then exports, imports and restores the position of the start
    Recovery,
}

#[derive(Parser)]
struct Options {
    procedure: Procedure,
    /// A new directory for the report and the data
    directory: PathBuf,
    /// When the procedure starts, from the first page read of the run
    #[arg(long, default_value = "25s")]
    at: humantime::Duration,
    /// The workload and options for `surgepage bench`
    #[arg(last = true)]
    bench_arguments: Vec<String>,
}

struct Run {
    binary: PathBuf,
    data_directory: PathBuf,
}

#[tokio::main]
async fn main() -> Result<()> {
    let Options { procedure, directory, at, bench_arguments } = Options::parse();
    let binary = env::current_exe()?.with_file_name("../surgepage");
    let run = Run { binary, data_directory: std::path::absolute(directory.join("data"))? };
    fs::create_dir(&directory).and_then(|()| fs::create_dir(&run.data_directory))?;
    let mut command = Command::new(&run.binary);
    command.args(["bench", "--keep-data", "--output"]).arg(&directory).args(bench_arguments);
    let bench = command.arg("--data-dir").arg(&run.data_directory).kill_on_drop(true).spawn()?;
    sleep(Duration::from_secs(3)).await;
    let entry = fs::read_dir(&run.data_directory)?.next().context("bench created no cluster")?;
    let cluster = LocalCluster::open(&run.binary, &entry?.path())?;
    let client = cluster.create_client()?;
    while !has_served_pages(&client).await {
        sleep(Duration::from_millis(200)).await;
    }
    sleep(at.into()).await;
    match procedure {
        Procedure::Rebalance => run.measure_rebalancing(cluster, bench).await?,
        Procedure::Recovery => run.measure_recovery(cluster, bench).await?,
    }
    Ok(fs::remove_dir_all(&run.data_directory)?)
}

async fn has_served_pages(client: &Client) -> bool {
    let servers = client.get_cluster_status().await.page_servers.into_iter();
    servers.flat_map(|server| server.status).any(|status| status.workers[0].pages_served > 1000)
}

impl Run {
    async fn measure_rebalancing(&self, mut cluster: LocalCluster, mut bench: Child) -> Result<()> {
        let template = cluster.get_config().page_servers[0].clone();
        let (workers_per_server, memory_limit) = (template.worker_count, template.memory_limit);
        let layout = ClusterLayout { workers_per_server, memory_limit, ..ClusterLayout::default() };
        let mut ids = String::new();
        for _ in 0..2 {
            let id = cluster.add_page_server(&layout)?;
            cluster.start(NodeId::PageServer(id))?;
            ids += &format!(" {id}");
        }
        let client = cluster.create_client()?;
        measure_step("grow", async {
            self.run_command(&cluster, &format!("servers add{ids}")).await?;
            loop {
                sleep(Duration::from_secs(1)).await;
                let map = client.get_shard_map().await?;
                if map.shards.iter().all(|copies| copies.leaving.is_empty()) {
                    return self.run_command(&cluster, "servers list").await;
                }
            }
        })
        .await?;
        measure_step("drain", self.run_command(&cluster, &format!("servers drain{ids}"))).await?;
        self.run_command(&cluster, &format!("servers remove{ids}")).await?;
        ensure!(bench.wait().await?.success(), "bench failed");
        Ok(())
    }

    async fn measure_recovery(&self, source: LocalCluster, mut bench: Child) -> Result<()> {
        let client = source.create_client()?.with_timeout(TIMEOUT);
        let position = client.get_saved_position().await?;
        let lease = client.acquire_lease(position, TIMEOUT).await?;
        let expected = read_checksums(&client, position).await?;
        client.release_lease(lease).await?;
        ensure!(bench.wait().await?.success(), "bench failed");

        start_cluster(&source).await?;
        let final_checksums = read_checksums(&client, client.get_saved_position().await?).await?;
        self.run_command(&source, "status").await?;
        wipe_page_servers(&source)?;
        check_cluster("rebuild of every page server", &source, &final_checksums).await?;

        let export = format!("export --output export --position {position}");
        measure_step("export", self.run_command(&source, &export)).await?;
        let target_directory = self.data_directory.join("target");
        let target =
            LocalCluster::create(&self.binary, &target_directory, &Default::default(), |_| {})?;
        measure_step("import", self.run_command(&target, "import export")).await?;
        fs::remove_dir_all(self.data_directory.join("export"))?;
        check_cluster("first start after the import", &target, &expected).await?;
        drop(target);
        fs::remove_dir_all(&target_directory)?;

        let restore = format!("restore --dir target --position {position}");
        measure_step("restore", self.run_command(&source, &restore)).await?;
        let target = LocalCluster::open(&self.binary, &target_directory)?;
        check_cluster("first start after the restore", &target, &expected).await
    }

    async fn run_command(&self, cluster: &LocalCluster, arguments: &str) -> Result<()> {
        let mut command = Command::new(&self.binary);
        command.args(arguments.split(' ')).arg("--cluster").arg(cluster.get_config_path());
        ensure!(
            command.current_dir(&self.data_directory).status().await?.success(),
            "{arguments} failed"
        );
        Ok(())
    }
}

async fn measure_step(name: &str, step: impl Future<Output = Result<()>>) -> Result<()> {
    let start_time = Instant::now();
    step.await?;
    println!("== {name}: {:.1} s", start_time.elapsed().as_secs_f64());
    Ok(())
}

async fn start_cluster(cluster: &LocalCluster) -> Result<()> {
    cluster.start_all()?;
    Ok(cluster.wait_until_ready(TIMEOUT).await?)
}

fn wipe_page_servers(cluster: &LocalCluster) -> Result<()> {
    let mut servers = cluster.get_config().page_servers.iter();
    Ok(servers.try_for_each(|server| cluster.wipe(NodeId::PageServer(server.id)))?)
}

/// Starts `cluster`, compares its newest pages with `expected`, stops it and frees its pages.
async fn check_cluster(
    name: &str,
    cluster: &LocalCluster,
    expected: &[(PageId, u32)],
) -> Result<()> {
    measure_step(name, start_cluster(cluster)).await?;
    let client = cluster.create_client()?.with_timeout(TIMEOUT);
    let checksums = read_checksums(&client, client.get_saved_position().await?).await?;
    ensure!(checksums == expected, "pages differ after the {name}");
    println!("all {} pages are equal", expected.len());
    cluster.kill_all();
    wipe_page_servers(cluster)
}

/// Returns the checksum of every page that exists at `position`, in id order.
async fn read_checksums(client: &Client, position: Position) -> Result<Vec<(PageId, u32)>> {
    let mut checksums = Vec::new();
    let map = client.get_shard_map().await?;
    for (shard, copies) in (0..).map(ShardId).zip(map.shards) {
        let mut next_cursor = Some(0);
        while let Some(cursor) = next_cursor {
            let list = client
                .call_worker(
                    copies.serving[0],
                    &ListPages { shard, epoch: map.epoch, position, cursor },
                )
                .await?;
            let page_ids: Vec<_> = list.iter_pages().collect();
            let pages = client.get_pages(&page_ids, position).await?.into_iter().zip(page_ids);
            checksums.extend(pages.filter_map(|(page, id)| Some((id, compute_checksum(&page?)))));
            next_cursor = list.next_cursor;
        }
    }
    checksums.sort();
    Ok(checksums)
}
