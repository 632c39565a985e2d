//! Answers [`ProbeNode`]. An idle node's status shows neither a hung disk nor an unused broken link.

use std::collections::BTreeMap;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::time::Duration;

use futures_util::future::join_all;
use surgepage_protocol::ReplicaId;
use surgepage_protocol::control::node::{NodeProbe, PROBE_NODE_TIMEOUT, ProbeNode};
use surgepage_transport::fault::get_disk_delay;
use surgepage_transport::{Connection, TransportError};
use tokio::sync::{Semaphore, oneshot};
use tokio::time::timeout;

/// Requests that arrive in this time share one sync, so probes cannot load the disk.
const MIN_SYNC_INTERVAL: Duration = Duration::from_millis(100);
const MAX_WAITING_REQUESTS: usize = 1024;
const MAX_CONCURRENT_HANDSHAKES: usize = 64;

type DiskReply = oneshot::Sender<Result<(), String>>;

/// Probes one node's disk and links on request.
pub struct NodeProber {
    disk_requests: SyncSender<DiskReply>,
    handshake_permits: Semaphore,
}

impl NodeProber {
    /// Starts the thread that probes the disk of `directory`. It ends with the prober.
    pub fn start(directory: PathBuf) -> io::Result<Self> {
        let (disk_requests, receiver) = sync_channel(MAX_WAITING_REQUESTS);
        let builder = std::thread::Builder::new().name("disk-probe".to_owned());
        builder.spawn(move || serve_disk_requests(&directory, &receiver))?;
        Ok(Self { disk_requests, handshake_permits: Semaphore::new(MAX_CONCURRENT_HANDSHAKES) })
    }

    /// Answers `request` within [`PROBE_NODE_TIMEOUT`]. `connect` opens a connection to a replica.
    pub async fn probe_node<Handshake: Future<Output = Result<Connection, TransportError>>>(
        &self,
        request: ProbeNode,
        connect: impl Fn(ReplicaId) -> Handshake,
    ) -> NodeProbe {
        let connect = &connect;
        let probe_link = |replica| async move {
            let handshake = async {
                let _permit = self.handshake_permits.acquire().await;
                connect(replica).await.err().map(|error| error.to_string())
            };
            let result = timeout(PROBE_NODE_TIMEOUT, handshake).await;
            let failure = result.unwrap_or(Some(format!("no reply within {PROBE_NODE_TIMEOUT:?}")));
            Some((replica, failure?))
        };
        let links = join_all(request.replicas.into_iter().map(probe_link));
        let (disk_result, link_failures) = tokio::join!(self.probe_disk(), links);
        let link_failures = BTreeMap::from_iter(link_failures.into_iter().flatten());
        NodeProbe { disk_failure: disk_result.err(), link_failures }
    }

    async fn probe_disk(&self) -> Result<(), String> {
        let (sender, reply) = oneshot::channel();
        // A full queue drops the sender.
        let _ = self.disk_requests.try_send(sender);
        match timeout(PROBE_NODE_TIMEOUT, reply).await {
            Ok(Ok(result)) => result,
            _ => Err(format!("its disk has not synced a write within {PROBE_NODE_TIMEOUT:?}")),
        }
    }
}

/// Answers each request with a sync that started after it.
fn serve_disk_requests(directory: &Path, requests: &Receiver<DiskReply>) {
    while let Ok(first_reply) = requests.recv() {
        let replies = Vec::from_iter([first_reply].into_iter().chain(requests.try_iter()));
        let result = match sync_temporary_file(directory) {
            // The node has reserved space, and its status says whether that is used up.
            Err(error) if is_lack_of_space(&error) => Ok(()),
            result => result.map_err(|error| format!("its disk fails a write: {error}")),
        };
        replies.into_iter().for_each(|reply| drop(reply.send(result.clone())));
        std::thread::sleep(MIN_SYNC_INTERVAL);
    }
}

fn is_lack_of_space(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
}

fn sync_temporary_file(directory: &Path) -> io::Result<()> {
    std::thread::sleep(get_disk_delay().unwrap_or_default());
    let mut file = tempfile::tempfile_in(directory)?;
    file.write_all(&[1; 4096])?;
    file.sync_data()
}
