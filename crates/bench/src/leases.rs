//! The leases of a run: those of its phases, and that of the read-back.

use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use surgepage_client::{Client, ClientError};
use surgepage_format::Position;
use tokio::time::{sleep, sleep_until};

use crate::load::{READ_TIMEOUT, RunContext};

/// A lease is renewed, so that it expires soon if the run is killed.
const LEASE_DURATION: Duration = Duration::from_secs(120);

/// Starts `step` once a lease holds `position`, and releases the lease after it.
pub(crate) async fn hold_lease_during<T>(
    client: &Client,
    position: Position,
    step: impl Future<Output = T>,
) -> Result<T, ClientError> {
    let client = client.with_timeout(LEASE_DURATION / 2);
    let lease = client.acquire_lease(position, LEASE_DURATION).await?;
    let renew_lease = async {
        loop {
            sleep(LEASE_DURATION / 4).await;
            if let Err(error) = client.renew_lease(lease, position, LEASE_DURATION).await {
                return error;
            }
        }
    };
    tokio::select! {
        output = step => client.release_lease(lease).await.map(|()| output),
        error = renew_lease => Err(error),
    }
}

/// Holds the lease of each phase that has one, in a run that begins at `start`. Returns the failures.
pub(crate) async fn hold_phase_leases(
    run: &RunContext,
    client: &Client,
    start: Instant,
) -> Vec<String> {
    let get_start = |phase_index| start + run.workload.get_phase_start(phase_index);
    let hold_lease = async |phase_index| {
        sleep_until(get_start(phase_index).into()).await;
        let position = client.with_timeout(LEASE_DURATION / 2).get_saved_position().await?;
        let permit_reads = async {
            run.lease_positions[phase_index].store(position.0, Relaxed);
            // The phase's last reads may still be in flight after its end.
            sleep_until((get_start(phase_index + 1) + READ_TIMEOUT).into()).await;
        };
        hold_lease_during(client, position, permit_reads).await
    };
    let phases = run.workload.phases.iter().enumerate().filter(|(_, phase)| phase.lease);
    let failures = phases.map(async |(index, phase)| {
        Some(format!("{}: the lease failed: {}", phase.name, hold_lease(index).await.err()?))
    });
    join_all(failures).await.into_iter().flatten().collect()
}
