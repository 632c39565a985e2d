//! Opens a session such that a call that times out or is cancelled leaves none open.

use std::time::Duration;

use surgepage_protocol::control::holders::{CancelOpenWriter, Holder, WithHolder};
use surgepage_protocol::control::log::{OpenWriter, OpenedWriter};
use tokio::time::Instant;

use super::Writer;
use crate::{Client, ClientError};

/// It is below [`Client::DEFAULT_TIMEOUT`], so that one call outlasts a dead exclusive writer.
const EXCLUSIVE_IDLE_TIMEOUT: Duration = Duration::from_secs(8);

impl Client {
    /// Opens a writer that shares the log with other writers.
    pub async fn open_writer(&self) -> Result<Writer, ClientError> {
        Ok(Writer::start(self, self.open_session(false, None).await?, false))
    }

    /// Opens the only writer. Every earlier writer's appends fail as fenced, and so does
    /// [`Self::open_writer`], until this writer is closed or its process has been silent for 8 s.
    pub async fn open_exclusive_writer(&self) -> Result<Writer, ClientError> {
        Ok(Writer::start(self, self.open_session(true, Some(EXCLUSIVE_IDLE_TIMEOUT)).await?, true))
    }

    /// Like [`Self::open_exclusive_writer`], but shared writers stay refused if the process dies.
    pub async fn open_persistent_exclusive_writer(&self) -> Result<Writer, ClientError> {
        Ok(Writer::start(self, self.open_session(true, None).await?, true))
    }

    async fn open_session(
        &self,
        is_exclusive: bool,
        idle_timeout: Option<Duration>,
    ) -> Result<OpenedWriter, ClientError> {
        let (log_service, start_time) = (&self.shared.log_service, Instant::now());
        log_service.knowledge.epoch.check_pin()?;
        if is_exclusive {
            // Fencing cannot be undone, so the request is not left with a log that cannot commit.
            self.get_saved_position().await?;
        }
        // The generator of `fastrand` would repeat after a fork. 53 bits survive every JSON parser.
        let request_key = uuid::Uuid::new_v4().as_u64_pair().1 % (1 << 53);
        let holder = Holder {
            client_name: Some(self.shared.name.clone()),
            request_key: Some(request_key),
            idle_timeout_micros: idle_timeout.map(|timeout| timeout.as_micros() as u64),
            ..Self::describe_holder()
        };
        let cleanup = self.call_on_drop(CancelOpenWriter { request_key });
        let request = WithHolder { request: OpenWriter { is_exclusive }, holder };
        let opened = self.with_remaining_timeout(start_time).call_leader(&request).await?;
        log_service.observe_epoch(opened.epoch)?;
        cleanup.disarm();
        Ok(opened)
    }
}
