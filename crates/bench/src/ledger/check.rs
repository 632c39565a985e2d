//! Checks the clients' record of a ledger, without the servers.

use super::{Interval, Snapshot, Transfer};

/// Checks that the order of the positions explains every balance that was read, and agrees with the
/// order of the calls in time. `snapshots` are in the order of their calls.
pub(super) fn check_history(
    transfers: &mut [Transfer],
    snapshots: &[Snapshot],
) -> Result<(), String> {
    transfers.sort_by_key(|transfer| transfer.interval.position);
    let mut balances = vec![0; snapshots.first().map_or(0, |snapshot| snapshot.balances.len())];
    let (mut later_transfers, mut serial_order) = (transfers.iter().peekable(), Vec::new());
    for Snapshot { balances: read_balances, interval } in snapshots {
        while let Some(transfer) =
            later_transfers.next_if(|transfer| transfer.interval.position <= interval.position)
        {
            let [payer, payee] = transfer.blocks.map(|block| block as usize);
            if transfer.balances != [balances[payer], balances[payee]] {
                return Err(format!(
                    "the transfer at position {} has read {:?}, but the balances were {:?}",
                    transfer.interval.position,
                    transfer.balances,
                    [balances[payer], balances[payee]]
                ));
            }
            balances[payer] -= transfer.cents;
            balances[payee] += transfer.cents;
            serial_order.push(transfer.interval);
        }
        if *read_balances != balances {
            let position = interval.position;
            return Err(format!("the snapshot at position {position} differs from the transfers"));
        }
        serial_order.push(*interval);
    }
    serial_order.extend(later_transfers.map(|transfer| transfer.interval));
    check_time_order(&serial_order)
}

/// Fails if a call of `serial_order` had ended before an earlier one began.
fn check_time_order(serial_order: &[Interval]) -> Result<(), String> {
    let mut last_started: Option<&Interval> = None;
    for call in serial_order {
        if let Some(earlier) = last_started.filter(|earlier| call.end_time < earlier.start_time) {
            return Err(format!(
                "the call at position {} had ended before the one at {} began",
                call.position, earlier.position
            ));
        }
        last_started =
            last_started.filter(|earlier| earlier.start_time > call.start_time).or(Some(call));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, Instant};

    use surgepage_format::Position;

    use super::*;

    #[test]
    fn lost_update_lost_commit_and_outdated_snapshot_are_violations() {
        let base_time = Instant::now();
        let create_interval = |position, second| {
            let start_time = base_time + Duration::from_secs(second);
            Interval { start_time, end_time: start_time, position: Position(position) }
        };
        let check = |read_balance: i64, snapshot_position, snapshot_balance: i64| {
            let mut transfers = [(1, 0), (2, read_balance)].map(|(position, balance)| Transfer {
                blocks: [0, 1],
                balances: [-balance, balance],
                cents: 5,
                conflict_count: 0,
                interval: create_interval(position, position),
            });
            let balances = vec![-snapshot_balance, snapshot_balance];
            let snapshot = Snapshot { balances, interval: create_interval(snapshot_position, 3) };
            check_history(&mut transfers, &[snapshot])
        };
        assert_eq!(check(5, 2, 10), Ok(()));
        assert!(check(0, 2, 10).unwrap_err().contains("has read"));
        assert!(check(5, 2, 5).unwrap_err().contains("differs"));
        assert!(check(5, 1, 5).unwrap_err().contains("had ended before"));
    }
}
