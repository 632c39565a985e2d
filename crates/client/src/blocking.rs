//! The runtimes of a client for a program without tokio, such as one in Python or C.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use tokio::runtime::{Builder, Runtime};

use crate::{Client, ClusterConfig};

/// The limit on the wait for connections at the start, and for the end of a session at the drop.
const SETUP_TIMEOUT: Duration = Duration::from_secs(1);

/// A client, and the runtime on which all its calls must run.
#[derive(Clone)]
#[allow(missing_docs, reason = "the fields are the two parts")]
pub struct BoundClient {
    pub client: Client,
    pub runtime: Arc<Runtime>,
}

/// Two siblings with one cache. Dropping them ends their transactions' session.
pub struct BlockingClient {
    /// The calling threads drive this runtime, which saves two wake-ups in each call. It suits reads
    /// and the attempts of transactions.
    pub inline: BoundClient,
    /// This runtime has a thread, so writers, subscriptions and the commits of both siblings also
    /// advance between calls.
    pub threaded: BoundClient,
}

impl BlockingClient {
    /// Creates the clients without connecting. A `cache_size` of 0 means no cache.
    pub fn new(config: &ClusterConfig, timeout: Duration, cache_size: usize) -> io::Result<Self> {
        let inline_runtime = Builder::new_current_thread().enable_all().build()?.into();
        let mut builder = Builder::new_multi_thread();
        let runtime =
            Arc::new(builder.worker_threads(1).thread_name("surgepage").enable_all().build()?);
        let client = Client::new(config)?.with_timeout(timeout);
        let poller = client.clone();
        runtime.spawn(async move { poller.discover_replicas().await });
        let client = {
            let _runtime_guard = runtime.enter();
            client.with_cache_size(cache_size).with_commit_runtime(runtime.handle().clone())
        };
        let transactions = client.transactions.clone();
        let sibling = Client { transactions, ..client.create_sibling() };
        let inline = BoundClient { client: sibling, runtime: inline_runtime };
        Ok(Self { inline, threaded: BoundClient { client, runtime } })
    }
}

impl BoundClient {
    /// Connects for a short time. It reports no error, since the first call does.
    pub async fn try_to_connect(&self) {
        let timeout = self.client.get_timeout().min(SETUP_TIMEOUT);
        let _ = self.client.with_timeout(timeout).open_connections().await;
    }
}

impl Drop for BlockingClient {
    fn drop(&mut self) {
        let BoundClient { client, runtime } = &self.threaded;
        let close =
            async { tokio::time::timeout(SETUP_TIMEOUT, client.close_transaction_writer()).await };
        // A session that stays open expires.
        let _ = runtime.block_on(close);
    }
}
