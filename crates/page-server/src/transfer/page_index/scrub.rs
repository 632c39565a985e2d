//! Reads this server's share of the archive back, slowly, and reports the damage.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use surgepage_archive::{Archive, ScrubItem};
use surgepage_client::Client;
use surgepage_protocol::control::log::GetReplicaStatus;
use surgepage_protocol::control::problem::{Impact, Problem};
use tokio::sync::watch;
use tokio::time::sleep;

use super::{Pace, find_builder_index};
use crate::server::Server;
use crate::transfer::TransferError;

/// Eight servers read about 50 TB in a week.
const BYTES_PER_SECOND: f64 = 10e6;

/// A request counts as at least this many bytes.
const MIN_STEP_BYTES: u64 = 1 << 20;

/// The pause between two passes is this fraction of `retention`, within the two limits.
const PASSES_PER_RETENTION: u32 = 7;
const MIN_PAUSE: Duration = Duration::from_secs(5);
const MAX_PAUSE: Duration = Duration::from_hours(24);

/// The same before the first pass and after one that has found damage.
const MAX_SHORT_PAUSE: Duration = Duration::from_hours(1);

const PROBLEM: &str = "archive_damaged";

pub(super) async fn run_scrubber(
    server: Arc<Server>,
    client: Client,
    mut pace: watch::Receiver<Pace>,
) {
    let retention = server.config.archive.as_ref().expect("the cluster has an archive").retention;
    let pause = (retention / PASSES_PER_RETENTION).clamp(MIN_PAUSE, MAX_PAUSE);
    let (mut damage, mut is_clean) = (BTreeMap::new(), false);
    loop {
        sleep(if is_clean { pause } else { pause.min(MAX_SHORT_PAUSE) }).await;
        // The log replicas report an archive that cannot be read.
        let result = run_pass(&server, &client, &mut pace, &mut damage).await;
        is_clean = result.is_ok() && damage.is_empty();
    }
}

async fn run_pass(
    server: &Server,
    client: &Client,
    pace: &mut watch::Receiver<Pace>,
    damage: &mut BTreeMap<ScrubItem, String>,
) -> Result<(), TransferError> {
    let Some((own_index, builder_count)) = find_builder_index(server) else { return Ok(()) };
    let archive = Archive::open(&server.config).await?;
    let log_end = archive.get_verified_end(&client.call_leader(&GetReplicaStatus {}).await?)?;
    let mut items = archive.list_scrub_items().await?;
    items.retain(|item| item.get_number() % builder_count as u64 == own_index as u64);
    damage.retain(|item, _| items.contains(item));
    // A server that restarts often still reaches every item. Known damage is checked first.
    fastrand::shuffle(&mut items);
    items.sort_by_key(|item| !damage.contains_key(item));
    let mut wait_for_budget = async |byte_count: u64| {
        sleep(Duration::from_secs_f64(byte_count.max(MIN_STEP_BYTES) as f64 / BYTES_PER_SECOND))
            .await;
        let _ = pace.wait_for(|pace| !pace.is_throttled).await;
    };
    report_damage(server, damage);
    for item in items {
        match archive.scrub_item(item, log_end, &mut wait_for_budget).await? {
            Some(error) => damage.insert(item, error.to_string()),
            None => damage.remove(&item),
        };
        report_damage(server, damage);
    }
    Ok(())
}

fn report_damage(server: &Server, damage: &BTreeMap<ScrubItem, String>) {
    let Some(first) = damage.values().next() else { return server.problems.clear_problem(PROBLEM) };
    let cause = format!("{} parts of the archive are damaged; the first: {first}", damage.len());
    server.problems.set_problem(Problem::new(PROBLEM, Impact::Degraded, cause));
}
