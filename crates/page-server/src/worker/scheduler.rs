//! The worker's main loop.
//!
//! The loop yields to the runtime after every turn. The runtime then polls the sockets, and runs
//! the tasks that pass on frames and requests. So requests that arrive during a turn form the next
//! batch, without any timer.

use std::future::poll_fn;
use std::pin::Pin;
use std::rc::Rc;
use std::time::Instant;

use surgepage_store::IoKind;
use surgepage_worker::DiskFailure;
use tokio::time::Sleep;

use super::cell::WorkerCell;
use super::outputs::OutputDispatcher;
use super::polling::IdlePolicy;
use crate::ServerError;
use crate::layout::get_store_path;

pub(super) async fn run_scheduler(
    cell: Rc<WorkerCell>,
    mut dispatcher: OutputDispatcher,
) -> Result<(), ServerError> {
    let mut now = Instant::now();
    let mut timer = std::pin::pin!(tokio::time::sleep_until(now.into()));
    let mut idle_policy = IdlePolicy::new(!cell.server.own_config.cpus.is_empty());
    let mut has_indexed = false;
    loop {
        let start = now;
        let has_worked = run_turn(&cell, &mut dispatcher, start)?;
        cell.finish_turn();
        if idle_policy.should_sleep(has_worked || has_indexed, start) {
            let deadline = cell.borrow_worker().get_deadline(start);
            wait_for_work(&cell, timer.as_mut(), deadline).await;
        } else {
            tokio::task::yield_now().await;
        }
        now = Instant::now();
        let mut worker = cell.worker.borrow_mut();
        has_indexed = worker.get_last_frame_time() > start;
        if has_worked || has_indexed {
            let busy_start = if has_worked { start } else { worker.get_last_frame_time() };
            worker.add_busy_time(now - busy_start);
        }
    }
}

/// Returns whether there was work.
fn run_turn(
    cell: &WorkerCell,
    dispatcher: &mut OutputDispatcher,
    start: Instant,
) -> Result<bool, ServerError> {
    let mut worker = cell.worker.borrow_mut();
    let result = worker.run_turn(start);
    while let Some(output) = worker.poll_output() {
        dispatcher.dispatch_output(output);
    }
    result.map_err(|DiskFailure { kind, file, error }| ServerError::Disk {
        operation: if kind == IoKind::Write { "write" } else { "sync" },
        path: get_store_path(cell.server.directory.get_path(), cell.id.index).join(file.get_name()),
        error,
    })
}

async fn wait_for_work(cell: &WorkerCell, mut timer: Pin<&mut Sleep>, deadline: Instant) {
    if timer.deadline() != deadline.into() {
        timer.as_mut().reset(deadline.into());
    }
    tokio::select! {
        biased;
        () = cell.has_input.notified() => {}
        () = poll_fn(|context| cell.worker.borrow_mut().get_host_mut().poll_io_completion(context)) => {}
        () = timer => {}
    }
}
