//! Performs a worker's outputs. Calls to other page servers and the archive go to the main thread.

use std::io;
use std::rc::Rc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use surgepage_client::Client;
use surgepage_worker::{Call, CallError, CallId, CallReply, Output};
use tokio::sync::mpsc;
use tokio::task::{spawn_blocking, spawn_local};

use super::cell::WorkerCell;
use super::lineage_file::save_lineage;
use super::log_sources::LogSources;
use crate::corrupt_store::delete_corrupt_store;
use crate::transfer::TransferRequest;

/// A progress report is retried only this long, because a fresh one is worth more.
const REPORT_TIMEOUT: Duration = Duration::from_millis(500);

pub(super) struct OutputDispatcher {
    cell: Rc<WorkerCell>,
    log_client: Client,
    log_sources: LogSources,
    transfers: mpsc::UnboundedSender<TransferRequest>,
}

impl OutputDispatcher {
    pub fn new(cell: Rc<WorkerCell>, transfers: mpsc::UnboundedSender<TransferRequest>) -> Self {
        let log_client = cell.server.client.create_sibling().with_timeout(REPORT_TIMEOUT);
        Self { cell, log_client, log_sources: LogSources::default(), transfers }
    }

    /// It does not borrow the worker. A send fails only while the process ends.
    pub fn dispatch_output(&mut self, output: Output) {
        match output {
            Output::Log(source, command) => {
                self.log_sources.run_command(&self.cell, source, command)
            }
            Output::Call(id, Call::ReportProgress(mut report)) => {
                report.superseded_address = self.cell.server.find_superseded_address();
                if !self.cell.server.are_stores_confirmed.load(Relaxed) {
                    // A worker without a map counts as no copy, for moves and for trimming.
                    (report.is_serving, report.shard_map_version) = (false, 0);
                }
                let client = self.log_client.clone();
                self.spawn_call(id, async move {
                    client.call_leader(&report).await.map(CallReply::Progress)
                });
            }
            Output::Call(id, Call::SaveLineage(lineage)) => {
                let (server, index) = (self.cell.server.clone(), self.cell.id.index);
                let task = spawn_blocking(move || save_lineage(&server, index, &lineage));
                self.spawn_call::<io::Error>(id, async move { task.await?.map(CallReply::Done) });
            }
            Output::Call(id, Call::DeleteCorruptStore(path)) => {
                let task = spawn_blocking(move || delete_corrupt_store(&path));
                self.spawn_call::<io::Error>(id, async move { task.await?.map(CallReply::Done) });
            }
            Output::Call(id, call) => drop(self.transfers.send(TransferRequest::Call(id, call))),
            Output::EndReconstruction => {
                drop(self.transfers.send(TransferRequest::EndReconstruction))
            }
            Output::SnapshotPages(result) => drop(
                self.cell.snapshot_reply.take().expect("a snapshot read is in flight").send(result),
            ),
        }
    }

    fn spawn_call<E: ToString>(
        &self,
        id: CallId,
        call: impl Future<Output = Result<CallReply, E>> + 'static,
    ) {
        let cell = self.cell.clone();
        spawn_local(async move {
            let result = call.await.map_err(|error| CallError(error.to_string()));
            cell.borrow_for_input().handle_call_result(Instant::now(), id, result);
        });
    }
}
