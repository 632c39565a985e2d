//! The exchange of values between the client machines of one run.
//!
//! Every machine makes the same sequence of [`Peers::exchange`] calls. Machine 0 collects one
//! message from each of the others and sends all of them back, so each call is also a barrier.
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

    /// Returns the `value` of every machine, in index order.
    pub async fn exchange<T: Serialize + DeserializeOwned>(&mut self, value: T) -> Result<Vec<T>> {
        if self.streams.is_empty() {
            return Ok(vec![value]);
        }
        let exchange = async {
            let message = postcard::to_stdvec(&value).map_err(io::Error::other)?;
            let messages = self.exchange_messages(message).await?;
            let values = messages.iter().map(|message| postcard::from_bytes(message));
            values.collect::<Result<_, _>>().map_err(io::Error::other)
        };
        exchange.await.name_operation("exchange results with the other client machines")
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
