//! Name lookups that outlast the attempt to connect which began them.
//!
//! With one silent name server, every lookup takes longer than an attempt may. So each name has at
//! most one lookup, on a thread of its own, and keeps its last addresses while that is slow or fails.

use std::collections::HashMap;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};

/// A lookup delays a connection for at most this long if the name has earlier addresses.
const REFRESH_TIMEOUT: Duration = Duration::from_millis(200);

type LookUp = dyn Fn(&str) -> io::Result<Vec<SocketAddr>> + Send + Sync;

#[derive(Default)]
struct NameState {
    /// The result of the last lookup that succeeded.
    addresses: Vec<SocketAddr>,
    last_error: String,
    /// When the running lookup began.
    start_time: Option<Instant>,
}

/// Resolves `HOST:PORT`. Clones share their lookups.
#[derive(Clone)]
pub(crate) struct Resolver {
    names: Arc<Mutex<HashMap<String, watch::Sender<NameState>>>>,
    look_up: Arc<LookUp>,
}

impl Default for Resolver {
    fn default() -> Self {
        let look_up = |address: &str| Ok(address.to_socket_addrs()?.collect());
        Self { names: Arc::default(), look_up: Arc::new(look_up) }
    }
}

impl Resolver {
    /// Returns the addresses of `address`. Only the name's first lookup is awaited without a timeout.
    pub async fn resolve_address(&self, address: &str) -> io::Result<Vec<SocketAddr>> {
        if let Ok(address) = address.parse() {
            return Ok(vec![address]);
        }
        let name = self.names.lock().unwrap().entry(address.to_owned()).or_default().clone();
        let start_time = self.start_lookup(address, &name)?;
        let mut receiver = name.subscribe();
        let has_addresses = !receiver.borrow().addresses.is_empty();
        let wait_for_lookup =
            async { drop(receiver.wait_for(|state| state.start_time != Some(start_time)).await) };
        if has_addresses {
            let _ = timeout_at(start_time + REFRESH_TIMEOUT, wait_for_lookup).await;
        } else {
            wait_for_lookup.await;
        }
        let state = name.borrow();
        if state.addresses.is_empty() {
            return Err(io::Error::other(state.last_error.clone()));
        }
        Ok(state.addresses.clone())
    }

    /// Starts a lookup unless one is running, and returns when that began.
    fn start_lookup(&self, address: &str, name: &watch::Sender<NameState>) -> io::Result<Instant> {
        let mut result = Ok(Instant::now());
        name.send_modify(|state| {
            if let Some(start_time) = state.start_time {
                result = Ok(start_time);
                return;
            }
            let (look_up, address, name) = (self.look_up.clone(), address.to_owned(), name.clone());
            // A runtime's blocking pool may be full, and delays the exit until its tasks have ended.
            let thread = std::thread::Builder::new().name("resolver".to_owned()).spawn(move || {
                let result = look_up(&address);
                name.send_modify(|state| {
                    state.start_time = None;
                    match result {
                        Ok(addresses) => state.addresses = addresses,
                        Err(error) => state.last_error = error.to_string(),
                    }
                });
            });
            result = thread.map(|_| *state.start_time.insert(Instant::now()));
        });
        result
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use futures_util::FutureExt;

    use super::*;

    type LookupResult = io::Result<Vec<SocketAddr>>;

    /// Returns a resolver whose lookups each wait for one result from the sender.
    fn create_resolver() -> (Resolver, mpsc::Sender<LookupResult>) {
        let (sender, receiver) = mpsc::channel();
        let receiver = Mutex::new(receiver);
        let look_up = move |_: &str| receiver.lock().unwrap().recv().map_err(io::Error::other)?;
        (Resolver { names: Arc::default(), look_up: Arc::new(look_up) }, sender)
    }

    fn create_addresses(port: u16) -> Vec<SocketAddr> {
        vec![([127, 0, 0, 1], port).into()]
    }

    #[tokio::test]
    async fn lookup_outlasts_its_callers() {
        let (resolver, results) = create_resolver();
        for _ in 0..3 {
            assert!(resolver.resolve_address("log1:1").now_or_never().is_none());
        }
        // A second lookup would never end.
        results.send(Ok(create_addresses(1))).unwrap();
        assert_eq!(resolver.resolve_address("log1:1").await.unwrap(), create_addresses(1));
    }

    #[tokio::test]
    async fn name_keeps_its_addresses_until_a_lookup_succeeds() {
        let (resolver, results) = create_resolver();
        results.send(Err(io::Error::other("no such name"))).unwrap();
        assert_eq!(
            resolver.resolve_address("log1:1").await.unwrap_err().to_string(),
            "no such name"
        );
        for result in [Ok(create_addresses(1)), Err(io::Error::other("no answer"))] {
            results.send(result).unwrap();
            assert_eq!(resolver.resolve_address("log1:1").await.unwrap(), create_addresses(1));
        }
        assert_eq!(resolver.resolve_address("log1:1").await.unwrap(), create_addresses(1));
        results.send(Ok(create_addresses(2))).unwrap();
        while resolver.resolve_address("log1:1").await.unwrap() != create_addresses(2) {
            tokio::task::yield_now().await;
        }
    }
}
