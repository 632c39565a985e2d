//! The replay lag of many read nodes at rising WAL rates.
//!
//! Lag is the time from the primary's flush of a marker record until a query on the read node sees
//! that it is replayed. Each node also reads one random account for each marker.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use futures_util::future::try_join_all;
use nix::sys::signal::Signal;
use surgepage_local_postgres::{LocalDatabase, NodeProcess};
use surgepage_postgres_process::Endpoint;
use tokio::sync::mpsc;
use tokio_postgres::types::PgLsn;
use tokio_postgres::{Client, NoTls};

const SCALE: u32 = 20;
const SCRIPT_NAME: &str = "script.sql";
/// Every node has its own `pg_wal` on this one machine.
const WAL_SIZE_OPTION: &str = "-cmax_wal_size=128MB";
const MARKER_INTERVAL: Duration = Duration::from_millis(100);

/// Settles 1,000 accounts in about 330 KB of small records.
const SCRIPT: &str = r"\set first random(0, 1999) * 1000
with changed as (update pgbench_accounts set abalance = abalance + 1
                 where aid between :first + 1 and :first + 1000 returning aid, bid)
insert into pgbench_history select 0, bid, aid, 1 from changed";

/// Commits 1,000 of pgbench's transactions, in about 450 KB.
const SMALL_TRANSACTIONS_SCRIPT: &str = "do $$ declare account int; teller int; branch int; begin
for number in 1..1000 loop
    set local synchronous_commit = off;
    account := random(1, 2000000); teller := random(1, 200); branch := random(1, 20);
    update pgbench_accounts set abalance = abalance + 1 where aid = account;
    update pgbench_tellers set tbalance = tbalance + 1 where tid = teller;
    update pgbench_branches set bbalance = bbalance + 1 where bid = branch;
    insert into pgbench_history values (teller, branch, account, 1, now());
    commit;
end loop; end $$";

/// Measure the lag of read nodes while the primary's WAL rate rises
#[derive(clap::Args)]
pub struct Arguments {
    #[arg(long, default_value_t = 47)]
    nodes: usize,
    #[arg(long, default_value = "32MB")]
    shared_buffers: String,
    /// The transactions a second of each step
    #[arg(long, value_delimiter = ',', default_value = "10,50,100,200,300,400,600")]
    rates: Vec<u32>,
    #[arg(long, default_value_t = 10)]
    seconds: u32,
    /// pgbench's clients on the primary
    #[arg(long, default_value_t = 16)]
    clients: u32,
    /// The transactions that the nodes must catch up with in the last step
    #[arg(long, default_value_t = 2000)]
    backlog: u32,
    /// Replace each bulk transaction by 1,000 of pgbench's
    #[arg(long)]
    small_transactions: bool,
}

pub async fn run(database: &LocalDatabase, arguments: &Arguments) -> Result<()> {
    let primary = database.start_node(&["-cshared_buffers=2GB", WAL_SIZE_OPTION])?;
    crate::load_tables(&primary.endpoint, SCALE)?;
    let script_path = primary.endpoint.socket_directory.join(SCRIPT_NAME);
    let script = if arguments.small_transactions { SMALL_TRANSACTIONS_SCRIPT } else { SCRIPT };
    std::fs::write(&script_path, script)?;
    let options = [
        "--read-node",
        "-cio_workers=2",
        WAL_SIZE_OPTION,
        &format!("-cshared_buffers={}", arguments.shared_buffers),
    ];
    let mut nodes: Vec<_> =
        (0..arguments.nodes).map(|_| database.start_node(&options)).collect::<Result<_, _>>()?;
    let mut clients = try_join_all(nodes.iter().map(|node| connect_to(&node.endpoint))).await?;
    let primary_client = connect_to(&primary.endpoint).await?;
    let measure_step = async |label: &str, rate: u32, clients: &[Client]| {
        let options = [
            format!("--file={}", script_path.display()),
            format!("--rate={rate}"),
            format!("--time={}", arguments.seconds),
            format!("--client={}", arguments.clients),
            "--no-vacuum".to_owned(),
        ];
        let endpoint = primary.endpoint.clone();
        let load = tokio::task::spawn_blocking(move || {
            endpoint.run_pgbench(&options.each_ref().map(String::as_str))
        });
        let (wal_rate, lags) = measure_lags(&primary_client, clients, arguments.seconds).await?;
        load.await??;
        print_percentiles(&format!("{label}WAL {wal_rate:.1} MB/s: lag"), lags);
        anyhow::Ok(())
    };
    measure_latest_reads(&primary_client, &connect_to(&nodes[nodes.len() - 1].endpoint).await?)
        .await?;
    for rate in &arguments.rates {
        measure_step("", *rate, &clients).await?;
    }
    // The first two nodes get the log from the replicas, and forward it to all others.
    if nodes.len() > 2 {
        nodes[0].send_signal(Signal::SIGSTOP);
        measure_step("one root paused, ", arguments.rates[0], &clients[1..]).await?;
        nodes[0].send_signal(Signal::SIGCONT);
        clients.remove(1);
        let mut killed_node = nodes.remove(1);
        killed_node.send_signal(Signal::SIGKILL);
        measure_step("one root killed, ", arguments.rates[0], &clients).await?;
    }
    for _ in (0..3).filter(|_| arguments.backlog > 0) {
        measure_catch_up(&primary.endpoint, &mut nodes, &clients, arguments).await?;
    }
    let query = "select sum(aid::int8 * abalance) from pgbench_accounts where aid <= 100000";
    let expected = primary.endpoint.run_sql(query)?;
    for node in &nodes {
        node.endpoint.wait_for_replay(&primary.endpoint)?;
        ensure!(node.endpoint.run_sql(query)? == expected, "a read node has other balances");
    }
    Ok(())
}

/// Prints the rate at which all nodes receive and replay a backlog. Above it they fall behind. A
/// primary that shares their machine slows down before it reaches that rate.
async fn measure_catch_up(
    primary: &Endpoint,
    nodes: &mut [NodeProcess],
    clients: &[Client],
    arguments: &Arguments,
) -> Result<()> {
    let write_marker = || {
        let query = "select pg_logical_emit_message(false, '', '', true) - '0/0'";
        anyhow::Ok(primary.run_sql(query)?.parse::<u64>()?)
    };
    nodes.iter_mut().for_each(|node| node.send_signal(Signal::SIGSTOP));
    let start = write_marker()?;
    primary.run_pgbench(&[
        "--no-vacuum",
        &format!("--file={}", primary.socket_directory.join(SCRIPT_NAME).display()),
        &format!("--client={}", arguments.clients),
        &format!("--transactions={}", arguments.backlog.div_ceil(arguments.clients)),
    ])?;
    let (end, resume_time) = (write_marker()?, Instant::now());
    nodes.iter_mut().for_each(|node| node.send_signal(Signal::SIGCONT));
    let followers = clients.iter().map(async |client| {
        let (sender, markers) = mpsc::channel(1);
        sender.try_send((end.into(), resume_time))?;
        drop(sender);
        follow_markers(client, markers).await
    });
    let slowest = try_join_all(followers).await?.concat().into_iter().max().unwrap_or_default();
    let megabytes = (end - start) as f64 / 1e6;
    println!(
        "backlog {megabytes:.0} MB: replayed at {:.1} MB/s",
        megabytes / slowest.as_secs_f64()
    );
    Ok(())
}

fn print_percentiles(label: &str, mut times: Vec<Duration>) {
    times.sort();
    let [median, p99, max] = [50, 99, 100].map(|percent| times[(times.len() - 1) * percent / 100]);
    println!("{label} p50 {median:.2?}, p99 {p99:.2?}, max {max:.2?}");
}

/// Times a read on `node` right after each commit, under both values of `read_consistency`.
async fn measure_latest_reads(primary: &Client, node: &Client) -> Result<()> {
    const READ_COUNT: usize = 2000;
    let update =
        "update pgbench_branches set bbalance = bbalance + 1 where bid = 1 returning bbalance";
    let (update, query) = (
        primary.prepare(update).await?,
        node.prepare("select bbalance from pgbench_branches where bid = 1").await?,
    );
    for consistency in ["replica", "latest"] {
        node.batch_execute(&format!("set surgepage.read_consistency = {consistency}")).await?;
        let (mut times, mut miss_count) = (Vec::new(), 0);
        for _ in 0..READ_COUNT {
            let expected: i32 = primary.query_one(&update, &[]).await?.get(0);
            let start_time = Instant::now();
            miss_count +=
                usize::from(node.query_one(&query, &[]).await?.get::<_, i32>(0) != expected);
            times.push(start_time.elapsed());
        }
        print_percentiles(
            &format!("{consistency}: {miss_count} of {READ_COUNT} reads miss,"),
            times,
        );
        ensure!(consistency == "replica" || miss_count == 0, "a read has missed a commit");
    }
    Ok(())
}

async fn connect_to(endpoint: &Endpoint) -> Result<Client> {
    let mut config = tokio_postgres::Config::new();
    config.host_path(&endpoint.socket_directory).port(endpoint.port).user("postgres");
    let (client, connection) = config.connect(NoTls).await?;
    tokio::spawn(connection);
    Ok(client)
}

/// Returns the WAL rate in MB/s, and the lags of every marker on every node.
async fn measure_lags(
    primary: &Client,
    nodes: &[Client],
    seconds: u32,
) -> Result<(f64, Vec<Duration>)> {
    let duration = Duration::from_secs(seconds.into());
    let max_marker_count = duration.div_duration_f64(MARKER_INTERVAL) as usize + 1;
    let (senders, receivers): (Vec<_>, Vec<_>) =
        nodes.iter().map(|_| mpsc::channel(max_marker_count)).unzip();
    let write_markers = async move {
        let (start_time, mut positions) = (Instant::now(), Vec::new());
        while start_time.elapsed() < duration {
            tokio::time::sleep(MARKER_INTERVAL).await;
            let query = "select pg_logical_emit_message(false, '', '', true)";
            let marker: (PgLsn, _) = (primary.query_one(query, &[]).await?.get(0), Instant::now());
            senders.iter().try_for_each(|sender| sender.try_send(marker))?;
            positions.push((u64::from(marker.0), marker.1));
        }
        let (first, last) = (positions[0], positions[positions.len() - 1]);
        anyhow::Ok((last.0 - first.0) as f64 / 1e6 / (last.1 - first.1).as_secs_f64())
    };
    let followers =
        nodes.iter().zip(receivers).map(|(node, markers)| follow_markers(node, markers));
    let (wal_rate, lags) = tokio::try_join!(write_markers, try_join_all(followers))?;
    Ok((wal_rate, lags.concat()))
}

async fn follow_markers(
    node: &Client,
    mut markers: mpsc::Receiver<(PgLsn, Instant)>,
) -> Result<Vec<Duration>> {
    let replay_query = node.prepare("select pg_last_wal_replay_lsn() >= $1").await?;
    let account_query = format!(
        "select abalance from pgbench_accounts where aid = (select random(1, {SCALE} * 100000))"
    );
    let (account_query, mut lags) = (node.prepare(&account_query).await?, Vec::new());
    while let Some((lsn, flush_time)) = markers.recv().await {
        while !node.query_one(&replay_query, &[&lsn]).await?.get::<_, bool>(0) {
            tokio::time::sleep(Duration::from_millis(1).max(flush_time.elapsed() / 10)).await;
        }
        lags.push(flush_time.elapsed());
        node.query_one(&account_query, &[]).await?;
    }
    Ok(lags)
}
