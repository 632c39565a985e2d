//! Opens a connection to an endpoint, and names that endpoint in errors.

use surgepage_protocol::ReplicaId;
use surgepage_protocol::control::leader_health::ForwardToLeader;
use surgepage_transport::{Connection, Connector, Endpoint, TransportError};
use tokio::sync::watch;

use crate::ClientError;

/// An endpoint and the means to connect to it.
#[derive(Clone)]
pub(crate) struct Target {
    pub connector: Connector,
    pub endpoint: Endpoint,
    pub address: watch::Receiver<String>,
    /// The leader to which the endpoint, a follower, forwards the connection.
    pub forwards_to: Option<ReplicaId>,
}

impl Target {
    pub fn get_address(&self) -> String {
        self.address.borrow().clone()
    }

    /// Resolves the address again, and connects.
    pub async fn connect(&self) -> Result<Connection, ClientError> {
        let address = self.get_address();
        let result = self.connector.connect(&address, self.endpoint).await;
        let mut connection = result.map_err(|error| match error {
            TransportError::Service(cause) if !cause.is_retryable() => {
                ClientError::Handshake { endpoint: self.endpoint, address, cause }
            }
            error => self.convert_error(error),
        })?;
        if let Some(leader) = self.forwards_to {
            // A refusal fails only this route.
            let reply = connection.call(&ForwardToLeader { leader }).await;
            reply.map_err(|error| self.convert_error(std::io::Error::other(error)))?;
        }
        Ok(connection)
    }

    pub fn convert_error(&self, error: impl Into<TransportError>) -> ClientError {
        ClientError::from_transport(self.endpoint, &self.get_address(), error.into())
    }
}
