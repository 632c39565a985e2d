//! The writer that a client's transactions share.
//!
//! A task opens it, and no call holds a lock while it waits. So a call that is suspended or dropped
//! delays no other one.

use std::sync::{Arc, Mutex, MutexGuard};

use futures_util::future::{BoxFuture, FutureExt, Shared};
use surgepage_protocol::ServiceError;
use tokio::runtime::Handle;
use tokio::time::{Instant, timeout_at};

use crate::{Client, ClientError, Writer};

type OpeningWriter = Shared<BoxFuture<'static, Result<Arc<Writer>, ClientError>>>;

#[derive(Default)]
pub(super) struct TransactionSession {
    /// The client and the runtime of the writer, if they are not those of the calls.
    host: Option<(Client, Handle)>,
    writer: Mutex<Option<OpeningWriter>>,
}

impl TransactionSession {
    pub fn with_host(client: Client, runtime: Handle) -> Self {
        Self { host: Some((client, runtime)), writer: Mutex::default() }
    }

    fn lock_writer(&self) -> MutexGuard<'_, Option<OpeningWriter>> {
        self.writer.lock().expect("no holder panics")
    }

    /// Returns the open writer, or opens one within the timeout of `client`.
    pub async fn get_writer(&self, client: &Client) -> Result<Arc<Writer>, ClientError> {
        let deadline = Instant::now() + client.timeout;
        let mut last_error = ClientError::Timeout { timeout: client.timeout };
        loop {
            let (opening, is_own_attempt) = {
                let mut writer = self.lock_writer();
                let is_own_attempt = writer.is_none();
                let opening = writer.get_or_insert_with(|| self.spawn_opening(client, deadline));
                (opening.clone(), is_own_attempt)
            };
            let result = match is_own_attempt {
                true => opening.clone().await,
                false => timeout_at(deadline, opening.clone()).await.map_err(|_| last_error)?,
            };
            let Err(error) = result else { return result };
            self.lock_writer().take_if(|current| current.ptr_eq(&opening));
            // Another call's attempt may have failed before this call began.
            if is_own_attempt || Instant::now() >= deadline {
                return Err(error);
            }
            last_error = Some(error)
                .filter(ClientError::is_retryable)
                .unwrap_or(ClientError::Timeout { timeout: client.timeout });
        }
    }

    fn spawn_opening(&self, caller: &Client, deadline: Instant) -> OpeningWriter {
        let (host, runtime) =
            self.host.clone().unwrap_or_else(|| (caller.clone(), Handle::current()));
        // A writer that held `transactions` would never be dropped.
        let client =
            Client { transactions: Arc::default(), cache: None, timeout: caller.timeout, ..host };
        let task = runtime.spawn(async move {
            client.open_writer_until(deadline).await.inspect(Writer::ignore_unreported_conflicts)
        });
        task.map(|result| Ok(result.map_err(ServiceError::unavailable)??.into())).boxed().shared()
    }

    /// Makes the next call open another writer, unless `writer` is already replaced.
    pub fn discard_writer(&self, writer: &Arc<Writer>) {
        self.lock_writer().take_if(
            |opening| matches!(opening.peek(), Some(Ok(current)) if Arc::ptr_eq(current, writer)),
        );
    }

    pub async fn close_writer(&self) -> Result<(), ClientError> {
        let writer = {
            let mut opening = self.lock_writer();
            let Some(Ok(writer)) = opening.as_ref().and_then(Shared::peek) else {
                // It has no batch yet. Its session ends when the calls that wait for it drop it.
                *opening = None;
                return Ok(());
            };
            writer.clone()
        };
        // The writer stays until then, so that a concurrent or repeated call also waits.
        let result = writer.close_by_reference().await;
        self.discard_writer(&writer);
        result
    }
}
