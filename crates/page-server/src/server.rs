//! What a page server's threads share.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use surgepage_client::{Client, Multiplexer};
use surgepage_config::{ClusterConfig, PageServerConfig};
use surgepage_disk::{DataDirectory, Engine};
use surgepage_format::RecordFormat;
use surgepage_monitoring::NodeProber;
use surgepage_protocol::control::problem::{ProblemSet, Warning};
use surgepage_transport::Connector;
use tokio::sync::OnceCell;

use crate::cluster::ClusterView;
use crate::memory::MemoryBudget;
use crate::worker::WorkerHandle;

/// What all threads of a page server share.
pub(crate) struct Server {
    pub config: Arc<ClusterConfig>,
    /// This server's table in `config`.
    pub own_config: PageServerConfig,
    pub format: Arc<dyn RecordFormat>,
    pub directory: DataDirectory,
    pub engine: Engine,
    pub memory: MemoryBudget,
    pub connector: Connector,
    /// The log connections that the workers share. It starts once the cluster is large.
    pub multiplexer: OnceCell<Multiplexer>,
    /// The main thread's client. It learns and stores the addresses of the log replicas.
    pub client: Client,
    pub cluster: ClusterView,
    /// The problems that background tasks have found.
    pub problems: ProblemSet,
    pub prober: NodeProber,
    pub warnings: tokio::sync::watch::Sender<Vec<Warning>>,
    /// Whether no store of release 0.1.0 waits for its comparison, or has failed it.
    pub are_stores_confirmed: AtomicBool,
    pub workers: Vec<WorkerHandle>,
}
