//! Writers that make transfers between shared accounts, and an auditor that reads snapshots.
//!
//! Each account is one page of an empty file, with its balance in the first 8 bytes.

mod check;

use std::sync::Arc;
use std::time::{Duration, Instant};

use serde::Serialize;
use surgepage_checker::generator::{Permutation, Random, Zipf};
use surgepage_client::native::{Operation, encode_record};
use surgepage_client::{Bytes, Client, ClientError, ClusterConfig, PageId, Position, Writer};
use tokio::task::JoinSet;

const AUDIT_INTERVAL: Duration = Duration::from_secs(1);

/// What [`run_ledger`] does.
#[derive(Clone, Copy, Debug)]
pub struct LedgerOptions {
    /// The file of the accounts. It must be empty.
    pub file: u128,
    /// At least 2.
    pub account_count: u32,
    /// The Zipf exponent of the choice of accounts.
    pub skew: f64,
    /// How many clients make one transfer after another.
    pub writer_count: u64,
    /// The size of each client's cache.
    pub cache_size: usize,
    /// For how long transfers begin.
    pub duration: Duration,
    /// Whether to append without any condition, which shows its speed and its wrong balances.
    pub is_uncoordinated: bool,
}

/// The result of [`run_ledger`].
#[derive(Clone, Debug, Serialize)]
#[allow(missing_docs, reason = "the names say what is counted")]
pub struct LedgerReport {
    pub transfer_count: usize,
    pub transfers_per_second: f64,
    pub min_transfers_per_writer: usize,
    pub conflict_count: u64,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub max_ms: f64,
    pub snapshot_count: usize,
    /// The first way in which the clients' record is not strictly serializable, if there is one.
    pub violation: Option<String>,
}

/// When a call began and ended, and the position that it returned.
#[derive(Clone, Copy, Debug)]
struct Interval {
    start_time: Instant,
    end_time: Instant,
    position: Position,
}

#[derive(Clone, Copy, Debug)]
struct Transfer {
    /// The payer's block, and the payee's.
    blocks: [u32; 2],
    /// Their balances before the transfer, as its writer has read them.
    balances: [i64; 2],
    cents: i64,
    conflict_count: u32,
    interval: Interval,
}

/// Every balance, by block.
struct Snapshot {
    balances: Vec<i64>,
    interval: Interval,
}

fn decode_balance(page: &Option<Bytes>) -> i64 {
    page.as_ref().and_then(|page| page.first_chunk()).map_or(0, |bytes| i64::from_le_bytes(*bytes))
}

/// Returns the balances in `pages`, and the batch that moves `cents` between them.
fn build_transfer(
    page_ids: [PageId; 2],
    pages: &[Option<Bytes>],
    cents: i64,
) -> ([i64; 2], Vec<u8>) {
    let (balances, mut batch) = ([0, 1].map(|side| decode_balance(&pages[side])), Vec::new());
    for (page_id, balance) in page_ids.into_iter().zip([balances[0] - cents, balances[1] + cents]) {
        let operation = Operation::Write { offset: 0, data: &balance.to_le_bytes() };
        encode_record(&mut batch, page_id, operation).expect("a balance fits in a page");
    }
    (balances, batch)
}

/// Makes one transfer: without a condition if there is a `writer`, and otherwise as a transaction.
async fn make_transfer(
    client: &Client,
    writer: Option<&Writer>,
    page_ids: [PageId; 2],
    cents: i64,
) -> Result<Transfer, ClientError> {
    let start_time = Instant::now();
    let (balances, position, conflict_count) = if let Some(writer) = writer {
        let pages = client.read_at_saved_position(|at| client.get_pages(&page_ids, at)).await?;
        let (balances, batch) = build_transfer(page_ids, &pages, cents);
        (balances, writer.append(batch).await?.end, 0)
    } else {
        let committed = client.run_transaction(|transaction| async move {
            let pages = transaction.get_pages(&page_ids).await?;
            let (balances, batch) = build_transfer(page_ids, &pages, cents);
            transaction.add_records(&batch).map(|()| balances)
        });
        let committed = committed.await?;
        (committed.value, committed.position, committed.conflict_count)
    };
    let interval = Interval { start_time, end_time: Instant::now(), position };
    Ok(Transfer { blocks: page_ids.map(|id| id.block), balances, cents, conflict_count, interval })
}

async fn run_writer(
    client: Client,
    options: LedgerOptions,
    ranks: Arc<Zipf>,
    mut random: Random,
    end_time: Instant,
) -> Result<Vec<Transfer>, ClientError> {
    let writer = if options.is_uncoordinated { Some(client.open_writer().await?) } else { None };
    let blocks = Permutation::new(options.account_count, Random::new(0));
    let mut transfers = Vec::new();
    while Instant::now() < end_time {
        let page_ids = [(); 2]
            .map(|()| PageId::new(options.file, blocks.get_block(ranks.draw_rank(&mut random))));
        if page_ids[0] != page_ids[1] {
            let cents = 1 + i64::from(random.draw_below(100_000));
            transfers.push(make_transfer(&client, writer.as_ref(), page_ids, cents).await?);
        }
    }
    client.close_transaction_writer().await.map(|()| transfers)
}

async fn read_snapshot(client: &Client, options: &LedgerOptions) -> Result<Snapshot, ClientError> {
    let start_time = Instant::now();
    let page_ids =
        &Vec::from_iter((0..options.account_count).map(|block| PageId::new(options.file, block)));
    let read =
        client.run_transaction(|transaction| async move { transaction.get_pages(page_ids).await });
    let committed = read.await?;
    let interval = Interval { start_time, end_time: Instant::now(), position: committed.position };
    Ok(Snapshot { balances: committed.value.iter().map(decode_balance).collect(), interval })
}

/// Runs the writers and the auditor, and checks what they have seen.
pub async fn run_ledger(
    config: &ClusterConfig,
    options: LedgerOptions,
) -> Result<LedgerReport, Box<dyn std::error::Error + Send + Sync>> {
    let mut clients = Vec::new();
    for _ in 0..=options.writer_count {
        clients.push(Client::connect(config).await?.with_cache_size(options.cache_size));
    }
    let auditor = clients.pop().expect("there is one more client than writers");
    let (ranks, start_time) =
        (Arc::new(Zipf::new(options.account_count, options.skew)), Instant::now());
    let end_time = start_time + options.duration;
    let writers = JoinSet::from_iter((1..).zip(clients).map(|(seed, client)| {
        run_writer(client, options, ranks.clone(), Random::from_keys(&[seed]), end_time)
    }));
    let mut snapshots = Vec::new();
    while Instant::now() + AUDIT_INTERVAL < end_time {
        tokio::time::sleep(AUDIT_INTERVAL).await;
        snapshots.push(read_snapshot(&auditor, &options).await?);
    }
    let by_writer: Vec<_> = writers.join_all().await.into_iter().collect::<Result<_, _>>()?;
    let elapsed = start_time.elapsed();
    snapshots.push(read_snapshot(&auditor, &options).await?);

    let mut transfers = by_writer.concat();
    let mut latencies =
        Vec::from_iter(transfers.iter().map(|t| t.interval.end_time - t.interval.start_time));
    latencies.sort();
    let find_percentile = |fraction: f64| {
        let index = (latencies.len().saturating_sub(1) as f64 * fraction) as usize;
        latencies.get(index).map_or(0.0, |latency| latency.as_secs_f64() * 1e3)
    };
    Ok(LedgerReport {
        transfer_count: transfers.len(),
        transfers_per_second: transfers.len() as f64 / elapsed.as_secs_f64(),
        min_transfers_per_writer: by_writer.iter().map(Vec::len).min().unwrap_or(0),
        conflict_count: transfers.iter().map(|transfer| u64::from(transfer.conflict_count)).sum(),
        p50_ms: find_percentile(0.5),
        p99_ms: find_percentile(0.99),
        max_ms: find_percentile(1.0),
        snapshot_count: snapshots.len(),
        violation: check::check_history(&mut transfers, &snapshots).err(),
    })
}
