//! The background worker that reports progress to the agent, applies the read nodes' oldest xmin,
//! and stops the server if the agent is gone.

use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use crate::agent::send_request;
use crate::message::{Request, ServerPhase};
use crate::shared::get_shared_state;
use crate::worker::run_worker_loop;
use crate::{libc, postgres, reader_xmin, wal_control};

const INTERVAL: Duration = Duration::from_millis(100);
/// The interval while the agent waits for the server to open.
const START_INTERVAL: Duration = Duration::from_millis(5);

unsafe extern "C" {
    static mut DefaultXactReadOnly: bool;
}

#[unsafe(no_mangle)]
extern "C" fn surgepage_run_heartbeat(_argument: usize) {
    let shared = get_shared_state();
    reader_xmin::register_process();
    let mut was_primary = false;
    let mut run_step = || {
        let phase = get_server_phase();
        let replayed = postgres::GetXLogReplayRecPtr(None);
        if phase == ServerPhase::Primary {
            if !std::mem::replace(&mut was_primary, true) {
                crate::restored_pages::log_restored_pages();
                crate::takeover_repair::log_repaired_pages();
            }
            crate::subscriptions::start_detachment();
            crate::full_page_writes::update_images();
            postgres::XLogFlush(postgres::get_inserted_wal_end());
        }
        if phase == ServerPhase::Standby {
            crate::replay_delay::apply_pending_promotion();
            crate::full_page_writes::report_demand();
        }
        let redo_start = postgres::GetRedoRecPtr();
        let retained_start =
            wal_control::find_retained_start(replayed.max(shared.saved_position.load(SeqCst)));
        let read_position = shared.read_position.load(SeqCst);
        // SAFETY: only this process's reload of the configuration changes the variable.
        let is_read_only = unsafe { DefaultXactReadOnly };
        let request = Request::Heartbeat {
            replayed,
            phase,
            redo_start,
            retained_start,
            read_position,
            is_read_only,
        };
        match send_request(request, &mut []) {
            Ok(xmin) if phase >= ServerPhase::TakingOver => {
                reader_xmin::set_reader_xmin(xmin);
                shared.has_reader_xmin.store(true, SeqCst);
            }
            Ok(_) => {}
            Err(error) => {
                // SAFETY: the variable is constant after the postmaster has started.
                libc::kill(unsafe { postgres::PostmasterPid }, libc::SIGQUIT);
                eprintln!("surgepage: stopping, because the agent is unreachable: {error}");
            }
        }
        match phase {
            ServerPhase::Starting | ServerPhase::TakingOver => START_INTERVAL,
            ServerPhase::Standby | ServerPhase::Primary => INTERVAL,
        }
    };
    run_worker_loop(&mut run_step);
    // The server is shutting down, so it runs no more queries.
    shared.has_reader_xmin.store(true, SeqCst);
    if crate::restored_pages::wait_for_first_start() {
        // The agent archives this shutdown only after a heartbeat with `ServerPhase::Primary`.
        run_step();
    }
    if !postgres::RecoveryInProgress() {
        crate::restored_pages::log_restored_pages();
        crate::takeover_repair::log_repaired_pages();
    }
}

fn get_server_phase() -> ServerPhase {
    if !postgres::RecoveryInProgress() {
        ServerPhase::Primary
    } else if get_shared_state().is_taking_over.load(SeqCst) {
        ServerPhase::TakingOver
    } else if postgres::HotStandbyActive() {
        ServerPhase::Standby
    } else {
        ServerPhase::Starting
    }
}
