//! One connection to each log replica for the subscriptions of all workers of a page server. In a
//! large cluster it passes through a relay: another page server, which carries the subscriptions
//! of its group on its own connection (journal/design/log/relays.md).

mod connection;
mod groups;
mod relay;
mod routes;

use std::collections::HashMap;
use std::io;
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use surgepage_protocol::control::multiplexing::{EnableMultiplexing, OpenRelay};
use surgepage_protocol::shard::ServerEntry;
use surgepage_protocol::{ReplicaId, ServerId, ServiceError};
use surgepage_transport::{
    BacklogLimit, Connection, Connector, Endpoint, IncomingConnection, TransportError,
};
use tokio::runtime::Handle;
use tokio::time::{sleep, timeout};

use self::connection::SILENCE_TIMEOUT;
pub(crate) use self::connection::{MultiplexedConnection, MultiplexedSubscription};
pub(crate) use self::routes::IGNORED_REQUEST_ID;
use self::routes::Routes;
use crate::Client;

/// It leaves a worker time to connect directly.
const RELAY_TIMEOUT: Duration = Duration::from_millis(500);

/// A relay that has failed is tried again after one to two of these.
const RELAY_RETRY_INTERVAL: Duration = Duration::from_secs(3);

/// Above this many unsent bytes, a relay closes the connection that has stalled longest.
const MAX_RELAY_BACKLOG_BYTES: usize = 16 << 20;

/// Locked during a handshake, so that concurrent callers share its connection.
type SharedSlot = Arc<tokio::sync::Mutex<ConnectionSlot>>;

/// The shared connections of one page server, for [`crate::LogChannel::open`].
#[derive(Clone)]
pub struct Multiplexer(Arc<MultiplexerState>);

struct MultiplexerState {
    runtime: Handle,
    slots: Mutex<HashMap<(ReplicaId, Path), SharedSlot>>,
    /// The relay for each replica that has one.
    relays: Mutex<HashMap<ReplicaId, ServerEntry>>,
    backlog_limit: Arc<BacklogLimit>,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Path {
    Direct,
    /// Through the relay, or directly while that fails.
    Relayed,
}

#[derive(Default)]
struct ConnectionSlot {
    connection: Weak<MultiplexedConnection>,
    /// The routes of the last connection, if it passed through the relay.
    relayed_routes: Option<Arc<Routes>>,
    has_relay_timed_out: bool,
}

#[derive(Clone)]
struct Source {
    connector: Connector,
    replica: ReplicaId,
    address: String,
}

impl Multiplexer {
    /// Creates a multiplexer without relays, whose sockets and tasks belong to `runtime`.
    pub fn new(runtime: Handle) -> Self {
        let (slots, relays) = Default::default();
        let backlog_limit = BacklogLimit::new(MAX_RELAY_BACKLOG_BYTES);
        Self(Arc::new(MultiplexerState { runtime, slots, relays, backlog_limit }))
    }

    /// Chooses among `servers` the relays through which the server `own_id` reaches `replicas`.
    /// Open connections keep their relay.
    pub fn choose_relays(&self, own_id: ServerId, servers: &[ServerEntry], replicas: &[ReplicaId]) {
        let relays = groups::choose_relays(own_id, servers, replicas);
        *self.0.relays.lock().expect("no holder panics") = relays;
    }

    /// Serves a connection to this server's [`Endpoint::Relay`] in the background. `client` knows
    /// the addresses of the replicas.
    pub fn serve_relay(&self, incoming: IncomingConnection, connector: Connector, client: Client) {
        let multiplexer = self.clone();
        self.0.runtime.spawn(async move {
            let backlog_limit = multiplexer.0.backlog_limit.clone();
            let connect = |replica| async move {
                let address = client.watch_replica_address(replica).ok_or_else(|| {
                    ServiceError::invalid(format!("the cluster has no log replica {replica}"))
                })?;
                let address = address.borrow().clone();
                // A relay never uses another, so no disagreement about the groups makes a cycle.
                multiplexer.open_path(Source { connector, replica, address }, Path::Direct).await
            };
            let Err(error) = relay::serve_connection(incoming, backlog_limit, connect).await;
            tracing::debug!(%error, "a relayed connection ended");
        });
    }

    /// Returns a connection on which `replica` has just sent a frame.
    pub(crate) async fn get_connection(
        &self,
        connector: &Connector,
        replica: ReplicaId,
        address: &str,
    ) -> Result<Arc<MultiplexedConnection>, TransportError> {
        let path = self.find_relay(replica).map_or(Path::Direct, |_| Path::Relayed);
        let source = Source { connector: connector.clone(), replica, address: address.to_owned() };
        self.open_path(source, path).await
    }

    /// Returns the server through which this one reaches `replica`, if there is one.
    pub fn find_relay(&self, replica: ReplicaId) -> Option<ServerEntry> {
        self.0.relays.lock().expect("no holder panics").get(&replica).cloned()
    }

    async fn open_path(
        &self,
        source: Source,
        path: Path,
    ) -> Result<Arc<MultiplexedConnection>, TransportError> {
        let (multiplexer, key) = (self.clone(), (source.replica, path));
        let slot = self.0.slots.lock().expect("no holder panics").entry(key).or_default().clone();
        let mut slot = slot.lock_owned().await;
        // The task outlives a cancelled caller, so that it always closes a silent connection.
        let handshake = self.0.runtime.spawn(async move {
            if let Some(existing) = slot.connection.upgrade()
                && existing.replica_address == source.address
                && !existing.routes.has_failed()
            {
                return existing.confirm_liveness().await.map(|()| existing);
            }
            let connection = match path {
                Path::Direct => connect_directly(source).await?,
                Path::Relayed => multiplexer.connect_with_fallback(source, &mut slot).await?,
            };
            slot.connection = Arc::downgrade(&connection);
            Ok(connection)
        });
        handshake.await.map_err(io::Error::from)?
    }

    async fn connect_with_fallback(
        self,
        source: Source,
        slot: &mut ConnectionSlot,
    ) -> Result<Arc<MultiplexedConnection>, TransportError> {
        let ConnectionSlot { relayed_routes, has_relay_timed_out, .. } = std::mem::take(slot);
        if !has_relay_timed_out && !relayed_routes.is_some_and(|routes| routes.has_failed()) {
            match timeout(RELAY_TIMEOUT, self.connect_to_relay(&source)).await {
                Ok(Ok(connection)) => {
                    let connection = MultiplexedConnection::spawn(connection, source.address);
                    slot.relayed_routes = Some(connection.routes.clone());
                    return Ok(connection);
                }
                Ok(Err(error)) => tracing::debug!(%source.replica, %error, "cannot use the relay"),
                Err(_) => slot.has_relay_timed_out = true,
            }
        }
        let connection = connect_directly(source.clone()).await?;
        slot.has_relay_timed_out = false;
        tokio::spawn(self.return_to_relay(source, Arc::downgrade(&connection)));
        Ok(connection)
    }

    async fn connect_to_relay(&self, source: &Source) -> Result<Connection, TransportError> {
        let relay = self.find_relay(source.replica);
        let relay = relay.ok_or_else(|| ServiceError::unavailable("the replica has no relay"))?;
        let mut connection =
            source.connector.connect(&relay.address, Endpoint::Relay(relay.id)).await?;
        connection.call(&OpenRelay { replica: source.replica }).await?;
        Ok(connection)
    }

    /// Ends the direct `connection` once the relay answers. Its workers use their other source
    /// until they have reconnected.
    async fn return_to_relay(self, source: Source, connection: Weak<MultiplexedConnection>) {
        while connection.strong_count() > 0 {
            sleep(RELAY_RETRY_INTERVAL.mul_f64(1.0 + fastrand::f64())).await;
            if let Ok(Ok(_)) = timeout(RELAY_TIMEOUT, self.connect_to_relay(&source)).await
                && let Some(connection) = connection.upgrade()
            {
                return connection.routes.record_failure("the relay answers again".to_owned());
            }
        }
    }
}

async fn connect_directly(source: Source) -> Result<Arc<MultiplexedConnection>, TransportError> {
    let Source { connector, replica, address } = source;
    let handshake = async {
        let mut connection = connector.connect(&address, Endpoint::LogReplica(replica)).await?;
        connection.call(&EnableMultiplexing {}).await.map(|()| connection)
    };
    let connection = timeout(SILENCE_TIMEOUT, handshake).await.map_err(io::Error::from)??;
    Ok(MultiplexedConnection::spawn(connection, address))
}
