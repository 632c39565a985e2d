//! Mutual TLS for a node's HTTP endpoint, with the node's own credential.

use std::io;
use std::sync::Arc;

use surgepage_config::ClusterConfig;
use tokio::net::TcpStream;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::server::TlsStream;
use uuid::Uuid;

use crate::tls::{TlsContext, find_role};

/// Accepts clients that have any role in the cluster.
#[derive(Clone)]
pub struct HttpsAcceptor {
    context: Arc<TlsContext>,
    cluster_id: Uuid,
}

impl HttpsAcceptor {
    /// Loads the files that `config` names, or returns `None` for a cluster without TLS.
    pub fn load(config: &ClusterConfig) -> io::Result<Option<Self>> {
        let context = TlsContext::load(config)?;
        Ok(context.map(|context| Self { context, cluster_id: config.cluster_id }))
    }

    /// Runs the handshake. The caller limits its duration.
    pub async fn accept_stream(&self, stream: TcpStream) -> io::Result<TlsStream<TcpStream>> {
        let acceptor = TlsAcceptor::from(self.context.get_settings().server_config.clone());
        let stream = acceptor.accept(stream).await?;
        let certificate = stream.get_ref().1.peer_certificates().and_then(<[_]>::first);
        match certificate.and_then(|certificate| find_role(certificate, self.cluster_id)) {
            Some(_) => Ok(stream),
            None => Err(io::Error::other("the client's certificate has no role in this cluster")),
        }
    }
}
