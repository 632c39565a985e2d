//! Answers the reads that the stores cannot: those of old positions, and of shards that are still
//! loading. It has its own thread and connections, so it delays no other read.

mod budget;
mod connection;
mod log_tail;
mod reads;
mod session;

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use surgepage_client::Client;
use surgepage_protocol::shard::{ShardId, ShardMap, ShardSet};
use surgepage_protocol::{ServiceError, WorkerId};
use surgepage_transport::IncomingConnection;
use tokio::sync::{Mutex, mpsc};
use tokio::task::spawn_local;
use tokio::time::{Instant, sleep};

use self::budget::ReaderBudget;
use self::connection::serve_connection;
use self::log_tail::TailMemory;
use self::session::Session;
use crate::background_thread::spawn_background_thread;
use crate::server::Server;

/// How often the caches are sized from the process's memory.
const RESIZE_INTERVAL: Duration = Duration::from_millis(100);

/// After this long without a read, the caches are freed.
const IDLE_TIMEOUT: Duration = Duration::from_mins(5);

/// Passes connections to the service, whose thread starts with the first one.
#[derive(Default)]
pub(crate) struct ArchiveReads(Option<mpsc::UnboundedSender<(WorkerId, IncomingConnection)>>);

impl ArchiveReads {
    /// Serves `incoming`, which asks for the shards of `worker`, in the background.
    pub fn serve(&mut self, server: &Arc<Server>, worker: WorkerId, incoming: IncomingConnection) {
        if self.0.as_ref().is_none_or(|sender| sender.is_closed()) {
            let ((sender, connections), server) = (mpsc::unbounded_channel(), server.clone());
            let run = async move || run_service(server, connections).await;
            if let Err(error) = spawn_background_thread("archive-reads", run) {
                return tracing::warn!(%error, "cannot start the thread that reads the archive");
            }
            self.0 = Some(sender);
        }
        if let Some(sender) = &self.0 {
            let _ = sender.send((worker, incoming));
        }
    }
}

struct Service {
    server: Arc<Server>,
    client: Client,
    budget: ReaderBudget,
    tail_memory: TailMemory,
    session: RefCell<Option<Rc<Session>>>,
    /// Its holder updates `session`. It has the time and the error of the last failure to do so.
    session_update: Mutex<Option<(Instant, ServiceError)>>,
    last_read_time: Cell<Instant>,
}

async fn run_service(
    server: Arc<Server>,
    mut connections: mpsc::UnboundedReceiver<(WorkerId, IncomingConnection)>,
) {
    let budget = match ReaderBudget::new(&server) {
        Ok(budget) => budget,
        Err(error) => return tracing::warn!(%error, "cannot start the archive reader"),
    };
    let service = Rc::new(Service {
        client: server.client.create_sibling(),
        server,
        budget,
        tail_memory: TailMemory::default(),
        session: RefCell::default(),
        session_update: Mutex::default(),
        last_read_time: Instant::now().into(),
    });
    spawn_local(service.clone().resize_caches());
    while let Some((worker, incoming)) = connections.recv().await {
        spawn_local(serve_connection(service.clone(), worker, incoming.into()));
    }
}

impl Service {
    async fn resize_caches(self: Rc<Self>) {
        loop {
            let mut session = self.session.borrow().clone();
            if self.last_read_time.get().elapsed() >= IDLE_TIMEOUT {
                (session, _) = (None, self.session.take());
            }
            let cached_bytes =
                session.as_ref().map_or(0, |session| session.reader.get_cached_bytes());
            let cache_bytes =
                self.budget.update_cache_bytes(cached_bytes + self.tail_memory.count_bytes());
            if let Some(session) = session {
                session.reader.set_cache_bytes(cache_bytes);
                session.drop_excess_tail(&self.tail_memory, self.budget.get_tail_bytes());
            }
            sleep(RESIZE_INTERVAL).await;
        }
    }
}

/// Returns the shards that have a serving copy for which `predicate` holds.
fn list_shards(map: &ShardMap, predicate: impl Fn(WorkerId) -> bool) -> ShardSet {
    let shards = (0..).map(ShardId).zip(&map.shards);
    let shards = shards.filter(|(_, copies)| copies.serving.iter().copied().any(&predicate));
    ShardSet(shards.map(|(shard, _)| shard).collect())
}
