//! Spreads jobs over background threads, since one thread gets the idle time of only one worker.

use std::sync::Arc;

use surgepage_archive::{Archive, ArchiveError};
use tokio::sync::{mpsc, oneshot, watch};
use tokio::task::spawn_local;
use uuid::Uuid;

use super::job::{Job, JobResult};
use crate::background_thread::spawn_background_thread;
use crate::server::Server;

/// Each thread's heaps keep some megabytes.
const MAX_THREAD_COUNT: usize = 4;

/// The planner's handle of the archive. Its connections belong to the planner's runtime, so a thread
/// opens its own.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct ArchiveVersion {
    pub id: Uuid,
    /// How often the planner has opened it.
    pub open_count: u64,
}

type JobRequest = (Job, ArchiveVersion, oneshot::Sender<JobResult>);

pub(super) struct JobThreads {
    server: Arc<Server>,
    is_paused: watch::Receiver<bool>,
    /// Each running job holds a clone of its thread's sender.
    senders: Vec<mpsc::UnboundedSender<JobRequest>>,
}

impl JobThreads {
    pub fn new(server: Arc<Server>, is_paused: watch::Receiver<bool>) -> Self {
        Self { server, is_paused, senders: Vec::new() }
    }

    /// Starts `job` on the thread that has the fewest. Without a thread, it builds no run.
    pub fn start_job(
        &mut self,
        job: Job,
        version: ArchiveVersion,
    ) -> impl Future<Output = (Job, JobResult)> + use<> {
        self.senders.retain(|sender| !sender.is_closed());
        if self.senders.len() < self.server.workers.len().min(MAX_THREAD_COUNT)
            && self.senders.iter().all(|sender| sender.strong_count() > 1)
        {
            self.start_thread();
        }
        let sender = self.senders.iter().min_by_key(|sender| sender.strong_count()).cloned();
        async move {
            let (result_sender, result) = oneshot::channel();
            drop(sender.as_ref().map(|sender| sender.send((job.clone(), version, result_sender))));
            (job, result.await.unwrap_or_default())
        }
    }

    fn start_thread(&mut self) {
        let (server, is_paused) = (self.server.clone(), self.is_paused.clone());
        let (sender, requests) = mpsc::unbounded_channel();
        let run = async move || serve_requests(server, requests, is_paused).await;
        match spawn_background_thread("archive-build", run) {
            Ok(()) => self.senders.push(sender),
            Err(error) => tracing::warn!(%error, "cannot start a thread for the archive's index"),
        }
    }
}

async fn serve_requests(
    server: Arc<Server>,
    mut requests: mpsc::UnboundedReceiver<JobRequest>,
    is_paused: watch::Receiver<bool>,
) {
    let mut opened = None;
    while let Some((job, version, result_sender)) = requests.recv().await {
        let archive = match opened.take().filter(|(_, opened_version)| *opened_version == version) {
            Some((archive, _)) => Ok(archive),
            None => open_archive(&server, version.id).await,
        };
        opened = archive.as_ref().ok().map(|archive| (archive.clone(), version));
        let (server, is_paused) = (server.clone(), is_paused.clone());
        spawn_local(async move {
            result_sender.send(match archive {
                Ok(archive) => job.build_runs(&server, archive, is_paused).await,
                Err(error) => vec![(job.ranges[0], Err(error))],
            })
        });
    }
}

async fn open_archive(server: &Server, expected_id: Uuid) -> Result<Archive, ArchiveError> {
    let archive = Archive::open(&server.config).await?;
    if archive.get_id() != expected_id {
        let reason = format!("the archive has the id {}; expected {expected_id}", archive.get_id());
        return Err(ArchiveError::Invalid(reason));
    }
    Ok(archive)
}
