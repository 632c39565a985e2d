//! A TCP proxy that stands for a network path or a DNS name.

use std::io;

use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;

pub struct Proxy {
    pub address: String,
    target: watch::Sender<Option<String>>,
}

impl Proxy {
    pub async fn start(target: &str) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let (target, receiver) = watch::channel(Some(target.to_owned()));
        tokio::spawn(async move {
            while let Ok((socket, _)) = listener.accept().await {
                tokio::spawn(forward_connection(socket, receiver.clone()));
            }
        });
        Self { address, target }
    }

    pub fn silence_new_connections(&self) {
        self.target.send_if_modified(|target| {
            *target = None;
            false
        });
    }

    /// Makes the open connections silent. New ones lead to `target`, or without one are silent too.
    pub fn set_target(&self, target: Option<&str>) {
        self.target.send_replace(target.map(str::to_owned));
    }
}

async fn forward_connection(
    mut socket: TcpStream,
    mut target: watch::Receiver<Option<String>>,
) -> io::Result<()> {
    let address = target.borrow_and_update().clone();
    if let Some(address) = address {
        let mut target_socket = TcpStream::connect(address).await?;
        socket.set_nodelay(true).and(target_socket.set_nodelay(true))?;
        tokio::select! {
            biased;
            _ = target.changed() => {}
            result = tokio::io::copy_bidirectional(&mut socket, &mut target_socket) => {
                return result.map(drop);
            }
        }
    }
    tokio::io::copy(&mut socket, &mut tokio::io::sink()).await.map(drop)
}
