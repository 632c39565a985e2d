//! The configuration of a new local cluster, and its ports.

use std::io;
use std::net::{Ipv4Addr, UdpSocket};
use std::ops::Range;
use std::path::Path;

use bytesize::ByteSize;
use surgepage_config::{ArchiveConfig, ClusterConfig, LogReplicaConfig, PageServerConfig};
use surgepage_protocol::{NodeId, ReplicaId, ServerId};
use tokio::net::TcpSocket;

use crate::LocalClusterError;

const FIRST_PORT: u16 = 10_000;
const MIN_PORT_COUNT: u16 = 5000;
const MAX_PORT_ATTEMPTS: usize = 1000;

/// Returns ports below the ephemeral range, so no outgoing connection takes the port of a stopped
/// node. They overlap it only where it leaves fewer than [`MIN_PORT_COUNT`].
fn get_port_range() -> Range<u16> {
    let setting =
        std::fs::read_to_string("/proc/sys/net/ipv4/ip_local_port_range").unwrap_or_default();
    let first_ephemeral_port = setting.split_whitespace().next().and_then(|port| port.parse().ok());
    FIRST_PORT..first_ephemeral_port.unwrap_or(0).max(FIRST_PORT + MIN_PORT_COUNT)
}

/// A free loopback TCP port that no other local cluster picks while this value lives.
pub struct PortReservation {
    port: u16,
    /// The UDP port of the same number is the lock, so the TCP port stays free for the node.
    _lock: UdpSocket,
}

impl PortReservation {
    /// Reserves a random free port.
    pub fn acquire() -> Result<Self, LocalClusterError> {
        let mut error = io::ErrorKind::AddrInUse.into();
        let ports = get_port_range();
        for _ in 0..MAX_PORT_ATTEMPTS {
            match Self::try_acquire(fastrand::u16(ports.clone())) {
                Ok(reservation) => return Ok(reservation),
                Err(bind_error) => error = bind_error,
            }
        }
        Err(LocalClusterError::Io { operation: format!("find a free port in {ports:?}"), error })
    }

    fn try_acquire(port: u16) -> io::Result<Self> {
        let reservation = Self::lock_port(port)?;
        // The socket does not listen: a concurrent fork may keep it open while the node binds.
        let socket = TcpSocket::new_v4()?;
        socket.set_reuseaddr(true)?;
        socket.bind((Ipv4Addr::LOCALHOST, port).into())?;
        Ok(reservation)
    }

    /// Reserves `port` even if a node listens at it.
    pub(crate) fn lock_port(port: u16) -> io::Result<Self> {
        Ok(Self { port, _lock: UdpSocket::bind((Ipv4Addr::LOCALHOST, port))? })
    }

    /// Returns the port number.
    pub fn get_port(&self) -> u16 {
        self.port
    }

    /// Returns `127.0.0.1:PORT`.
    pub fn get_address(&self) -> String {
        format!("{}:{}", Ipv4Addr::LOCALHOST, self.port)
    }
}

/// The nodes of a new local cluster.
#[derive(Clone, Copy, Debug)]
pub struct ClusterLayout {
    /// How many log replicas it has: 1, 3 or 5.
    pub log_replica_count: u32,
    /// How many page servers it has.
    pub page_server_count: u32,
    /// How many workers each page server runs.
    pub workers_per_server: u16,
    /// The memory limit of each page server.
    pub memory_limit: ByteSize,
}

impl Default for ClusterLayout {
    fn default() -> Self {
        Self {
            log_replica_count: 3,
            page_server_count: 2,
            workers_per_server: 1,
            memory_limit: ByteSize::mib(512),
        }
    }
}

impl ClusterLayout {
    /// Builds the configuration of a cluster in `directory`, with addresses from `reserve_address`.
    pub(crate) fn build_config(
        &self,
        directory: &Path,
        mut reserve_address: impl FnMut() -> Result<String, LocalClusterError>,
    ) -> Result<ClusterConfig, LocalClusterError> {
        let mut config = ClusterConfig {
            cluster_id: uuid::Uuid::new_v4(),
            archive: Some(ArchiveConfig::for_directory(&directory.join("archive"))),
            ..ClusterConfig::default()
        };
        config.copies = config.copies.min(self.page_server_count.max(1));
        for id in (0..self.log_replica_count).map(ReplicaId) {
            config.log_replicas.push(LogReplicaConfig {
                id,
                address: reserve_address()?,
                metrics_address: Some(reserve_address()?),
                data_directory: NodeId::LogReplica(id).to_label().into(),
                ..LogReplicaConfig::default()
            });
        }
        for id in (0..self.page_server_count).map(ServerId) {
            config.page_servers.push(self.build_page_server(id, &mut reserve_address)?);
        }
        Ok(config)
    }

    pub(crate) fn build_page_server(
        &self,
        id: ServerId,
        mut reserve_address: impl FnMut() -> Result<String, LocalClusterError>,
    ) -> Result<PageServerConfig, LocalClusterError> {
        Ok(PageServerConfig {
            id,
            address: reserve_address()?,
            metrics_address: Some(reserve_address()?),
            data_directory: NodeId::PageServer(id).to_label().into(),
            worker_count: self.workers_per_server,
            memory_limit: self.memory_limit,
            ..PageServerConfig::default()
        })
    }
}
