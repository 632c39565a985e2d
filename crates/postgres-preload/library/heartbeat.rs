//! The background worker that reports progress to the agent, applies the read nodes' oldest xmin,
//! and stops the server if the agent is gone.

use std::time::Duration;

use crate::agent::send_request;
use crate::message::Request;
use crate::worker::run_worker_loop;
use crate::{libc, postgres};

const INTERVAL: Duration = Duration::from_millis(100);

#[unsafe(no_mangle)]
extern "C" fn surgepage_run_heartbeat(_argument: usize) {
    let mut applied_xmin = 0;
    run_worker_loop(|| {
        let is_primary = !postgres::RecoveryInProgress();
        let request = Request::Heartbeat { replayed: postgres::GetXLogReplayRecPtr(None) };
        if is_primary {
            postgres::XLogFlush(postgres::GetXLogInsertEndRecPtr());
        }
        match send_request(request, &mut []) {
            Ok(xmin) if is_primary && xmin != applied_xmin => {
                set_reader_xmin(xmin);
                applied_xmin = xmin;
            }
            Ok(_) => {}
            Err(error) => {
                // SAFETY: the variable is constant after the postmaster has started.
                libc::kill(unsafe { postgres::PostmasterPid }, libc::SIGQUIT);
                eprintln!("surgepage: stopping, because the agent is unreachable: {error}");
            }
        }
        INTERVAL
    });
}

/// Keeps VACUUM from removing rows that snapshots from `full_xmin` on can see. 0 ends the limit.
fn set_reader_xmin(full_xmin: u64) {
    const RS_TEMPORARY: i32 = 2;
    let age = postgres::ReadNextFullTransactionId().checked_sub(full_xmin);
    let xmin = if age.is_some_and(|age| age < 1 << 31) { full_xmin as u32 } else { 0 };
    // SAFETY: this process owns the slot, and is the only writer of these aligned 32-bit fields.
    unsafe {
        if postgres::MyReplicationSlot.is_null() {
            let name = c"surgepage_read_nodes".as_ptr();
            postgres::ReplicationSlotCreate(name, false, RS_TEMPORARY, false, false, false);
        }
        let slot = postgres::MyReplicationSlot;
        (&raw mut (*slot).xmin).write_volatile(xmin);
        (&raw mut (*slot).effective_xmin).write_volatile(xmin);
        postgres::ReplicationSlotsComputeRequiredXmin(false);
    }
}
