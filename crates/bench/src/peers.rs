//! The exchange of values between the client machines of one run.
//!
//! Every machine makes the same sequence of [`Peers::exchange`] calls. Machine 0 collects one
//! message from each of the others and sends all of them back, so each call is also a barrier.
//! Large values go around a ring instead, so that no link carries a message twice.
//! Messages hold seeds, positions and statistics, never page contents or credentials.

use std::io;
use std::time::Duration;

use serde::Serialize;
use serde::de::DeserializeOwned;
use surgepage_checker::history::Part;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{sleep, timeout};
use uuid::Uuid;

use crate::error::{IoContext, Result};

/// How far apart the machines may start.
const JOIN_TIMEOUT: Duration = Duration::from_secs(300);
const GREETING_TIMEOUT: Duration = Duration::from_secs(5);
const CONNECT_RETRY_INTERVAL: Duration = Duration::from_millis(200);

pub(crate) struct Peers {
    machine: Part,
    /// On machine 0, the others in index order. On the others, machine 0.
    streams: Vec<TcpStream>,
}

impl Peers {
    /// Waits until every machine of the run on `cluster_id` has reached `coordinator`.
    pub async fn connect(
        machine: Part,
        coordinator: Option<&str>,
        cluster_id: Uuid,
    ) -> Result<Self> {
        let Some(address) = coordinator.filter(|_| machine.count > 1) else {
            return Ok(Self { machine, streams: Vec::new() });
        };
        let connect = async {
            if machine.index == 0 {
                accept_machines(address, machine.count, cluster_id).await
            } else {
                Ok(vec![join_coordinator(address, machine, cluster_id).await?])
            }
        };
        let streams =
            timeout(JOIN_TIMEOUT, connect).await.unwrap_or_else(|error| Err(error.into()));
        let operation = format!("connect {} machines at {address}", machine.count);
        Ok(Self { machine, streams: streams.name_operation(operation)? })
    }

    /// Returns the `value` of every machine, in index order, on all machines at about the same time.
    pub async fn exchange<T: Serialize + DeserializeOwned>(&mut self, value: T) -> Result<Vec<T>> {
        exchange_encoded(value, async |message| self.exchange_messages(message).await).await
    }

    /// Like [`Self::exchange`], for values of many megabytes.
    pub async fn exchange_large<T: Serialize + DeserializeOwned>(
        &mut self,
        value: T,
    ) -> Result<Vec<T>> {
        let Some(stream) = self.streams.first() else { return Ok(vec![value]) };
        let listen = async {
            let listener = TcpListener::bind((stream.local_addr()?.ip(), 0)).await?;
            io::Result::Ok((listener.local_addr()?, listener))
        };
        let (address, listener) = listen.await.name_operation("listen for another machine")?;
        let endpoints = self.exchange((address, Uuid::new_v4().as_u128())).await?;
        let (index, count) = (self.machine.index as usize, endpoints.len());
        let pass_around_ring = async |message| {
            let (next_address, next_token) = endpoints[(index + 1) % count];
            let mut next = TcpStream::connect(next_address).await?;
            next.set_nodelay(true)?;
            next.write_u128(next_token).await?;
            let (mut previous, _) = listener.accept().await?;
            if previous.read_u128().await? != endpoints[index].1 {
                return Err(io::Error::other(format!("an unknown peer connected to {address}")));
            }
            let mut messages = vec![Vec::new(); count];
            messages[index] = message;
            for step in 0..count - 1 {
                let sending = write_message(&mut next, &messages[(index + count - step) % count]);
                let ((), received) = tokio::try_join!(sending, read_message(&mut previous))?;
                messages[(index + count - step - 1) % count] = received;
            }
            Ok(messages)
        };
        exchange_encoded(value, pass_around_ring).await
    }

    async fn exchange_messages(&mut self, message: Vec<u8>) -> io::Result<Vec<Vec<u8>>> {
        let mut messages = Vec::new();
        if self.machine.index > 0 {
            write_message(&mut self.streams[0], &message).await?;
            for _ in 0..self.machine.count {
                messages.push(read_message(&mut self.streams[0]).await?);
            }
            return Ok(messages);
        }
        messages.push(message);
        for stream in &mut self.streams {
            messages.push(read_message(stream).await?);
        }
        for message in &messages {
            for stream in &mut self.streams {
                write_message(stream, message).await?;
            }
        }
        Ok(messages)
    }
}

async fn exchange_encoded<T: Serialize + DeserializeOwned>(
    value: T,
    exchange_messages: impl AsyncFnOnce(Vec<u8>) -> io::Result<Vec<Vec<u8>>>,
) -> Result<Vec<T>> {
    let exchange = async {
        let messages =
            exchange_messages(postcard::to_stdvec(&value).map_err(io::Error::other)?).await?;
        let values = messages.into_iter().map(|message| postcard::from_bytes(&message));
        values.collect::<Result<_, _>>().map_err(io::Error::other)
    };
    exchange.await.name_operation("exchange results with the other client machines")
}

async fn accept_machines(
    address: &str,
    count: u32,
    cluster_id: Uuid,
) -> io::Result<Vec<TcpStream>> {
    let listener = TcpListener::bind(address).await?;
    let mut streams = std::collections::BTreeMap::new();
    while streams.len() + 1 < count as usize {
        let (mut stream, _) = listener.accept().await?;
        let read_greeting = async {
            io::Result::Ok((
                stream.read_u128().await?,
                stream.read_u32().await?,
                stream.read_u32().await?,
            ))
        };
        if let Ok(Ok((peer_cluster, index, peer_count))) =
            timeout(GREETING_TIMEOUT, read_greeting).await
            && peer_cluster == cluster_id.as_u128()
        {
            stream.set_nodelay(true)?;
            if peer_count != count || streams.insert(index, stream).is_some() {
                let reason =
                    format!("--machine {index}/{peer_count} conflicts with another machine");
                return Err(io::Error::other(reason));
            }
        }
    }
    Ok(streams.into_values().collect())
}

async fn join_coordinator(address: &str, machine: Part, cluster_id: Uuid) -> io::Result<TcpStream> {
    loop {
        if let Ok(mut stream) = TcpStream::connect(address).await {
            stream.set_nodelay(true)?;
            stream.write_u128(cluster_id.as_u128()).await?;
            stream.write_u32(machine.index).await?;
            stream.write_u32(machine.count).await?;
            return Ok(stream);
        }
        sleep(CONNECT_RETRY_INTERVAL).await;
    }
}

async fn write_message(stream: &mut TcpStream, message: &[u8]) -> io::Result<()> {
    stream.write_u32(message.len().try_into().map_err(io::Error::other)?).await?;
    stream.write_all(message).await
}

async fn read_message(stream: &mut TcpStream) -> io::Result<Vec<u8>> {
    let mut message = vec![0; stream.read_u32().await? as usize];
    stream.read_exact(&mut message).await?;
    Ok(message)
}

#[cfg(test)]
mod tests {
    use surgepage_local_cluster::PortReservation;

    use super::*;

    #[tokio::test]
    async fn every_machine_gets_all_values_in_order() {
        let (port, cluster_id) = (PortReservation::acquire().unwrap(), Uuid::new_v4());
        let address = port.get_address();
        let machines = (0..4).map(async |index| {
            let mut peers =
                Peers::connect(Part { index, count: 4 }, Some(&address), cluster_id).await.unwrap();
            assert_eq!(peers.exchange(index).await.unwrap(), [0, 1, 2, 3]);
            // The values are larger than socket buffers.
            let create_value = |index: u32| index.to_string().repeat(8 << 20);
            let values = peers.exchange_large(create_value(index)).await.unwrap();
            assert!(values.into_iter().eq((0..4).map(create_value)));
        });
        futures_util::future::join_all(machines).await;
    }
}
