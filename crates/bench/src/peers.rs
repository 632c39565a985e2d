//! The exchange of values between the client machines of one run.
//!
//! Every machine makes the same sequence of [`Peers::exchange`] calls. Machine 0 collects one
//! message from each of the others and sends all of them back, so each call is also a barrier.
//! Large values go directly from each machine to each other one.
//! Messages hold seeds, positions and statistics, never page contents or credentials.

use std::collections::BTreeMap;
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
const EXCHANGE_OPERATION: &str = "exchange results with the other client machines";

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
        let exchange = async {
            let messages = self.exchange_messages(encode_value(&value)?).await?;
            messages.iter().map(|message| decode_value(message)).collect::<io::Result<_>>()
        };
        exchange.await.name_operation(EXCHANGE_OPERATION)
    }

    /// Like [`Self::exchange`], for values of many megabytes.
    pub async fn exchange_large<T: Serialize + DeserializeOwned>(
        &mut self,
        value: T,
    ) -> Result<Vec<T>> {
        let mut values = self.exchange_parts(|_| &value).await?;
        values.insert(self.machine.index as usize, value);
        Ok(values)
    }

    /// Sends every other machine the result of `get_value` for its part. Returns what the others
    /// sent to this machine, in index order.
    pub async fn exchange_parts<S: Serialize, T: DeserializeOwned>(
        &mut self,
        get_value: impl Fn(Part) -> S,
    ) -> Result<Vec<T>> {
        let Some(stream) = self.streams.first() else { return Ok(Vec::new()) };
        let listen = async {
            let listener = TcpListener::bind((stream.local_addr()?.ip(), 0)).await?;
            io::Result::Ok((listener.local_addr()?, listener))
        };
        let (address, listener) = listen.await.name_operation("listen for another machine")?;
        let endpoints = self.exchange((address, Uuid::new_v4().as_u128())).await?;
        let Part { index: own_index, count } = self.machine;
        let send_values = async {
            for index in (1..count).map(|step| (own_index + step) % count) {
                let message = encode_value(&get_value(Part { index, count }))?;
                let (peer_address, peer_token) = endpoints[index as usize];
                let mut stream = TcpStream::connect(peer_address).await?;
                stream.write_u128(peer_token).await?;
                stream.write_u32(own_index).await?;
                write_message(&mut stream, &message).await?;
            }
            Ok(())
        };
        let receive_values = async {
            let mut values = BTreeMap::new();
            while values.len() + 1 < count as usize {
                let (mut stream, _) = listener.accept().await?;
                if stream.read_u128().await? != endpoints[own_index as usize].1 {
                    let reason = format!("an unknown peer connected to {address}");
                    return Err(io::Error::other(reason));
                }
                let index = stream.read_u32().await?;
                values.insert(index, decode_value(&read_message(&mut stream).await?)?);
            }
            Ok(values.into_values().collect())
        };
        let result = tokio::try_join!(send_values, receive_values);
        result.map(|((), values)| values).name_operation(EXCHANGE_OPERATION)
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

fn encode_value(value: &impl Serialize) -> io::Result<Vec<u8>> {
    postcard::to_stdvec(value).map_err(io::Error::other)
}

fn decode_value<T: DeserializeOwned>(message: &[u8]) -> io::Result<T> {
    postcard::from_bytes(message).map_err(io::Error::other)
}

async fn accept_machines(
    address: &str,
    count: u32,
    cluster_id: Uuid,
) -> io::Result<Vec<TcpStream>> {
    let listener = TcpListener::bind(address).await?;
    let mut streams = BTreeMap::new();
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
            let pairs: Vec<(u32, u32)> =
                peers.exchange_parts(|part| (index, part.index)).await.unwrap();
            let senders = (0..4).filter(|sender| *sender != index);
            assert_eq!(pairs, Vec::from_iter(senders.map(|sender| (sender, index))));
        });
        futures_util::future::join_all(machines).await;
    }
}
