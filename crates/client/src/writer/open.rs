//! Opens a session such that a call that times out or is cancelled leaves none open.

use std::time::Duration;

use surgepage_protocol::ServiceError;
use surgepage_protocol::control::failover::{FenceCondition, GetLastFence};
use surgepage_protocol::control::holders::{CancelOpenWriter, Holder, WithHolder};
use surgepage_protocol::control::log::{OpenWriter, OpenedWriter};
use tokio::time::Instant;

use super::Writer;
use crate::activity::generate_id;
use crate::{Client, ClientError};

/// It is below [`Client::DEFAULT_TIMEOUT`], so that one call outlasts a dead exclusive writer.
const EXCLUSIVE_IDLE_TIMEOUT: Duration = Duration::from_secs(8);

impl Client {
    /// Opens a writer that shares the log with other writers.
    pub async fn open_writer(&self) -> Result<Writer, ClientError> {
        Ok(Writer::start(self, self.open_session(false, None).await?, false))
    }

    /// Like [`Self::open_writer`], but the call ends at `deadline`.
    pub(crate) async fn open_writer_until(&self, deadline: Instant) -> Result<Writer, ClientError> {
        let client = self.with_timeout(deadline.saturating_duration_since(Instant::now()));
        let opened = client.open_session(false, None).await;
        Ok(Writer::start(self, opened.map_err(|error| error.with_timeout(self.timeout))?, false))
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

    /// Like [`Self::open_persistent_exclusive_writer`], but fails as fenced unless `condition` holds.
    pub async fn replace_exclusive_writer(
        &self,
        condition: FenceCondition,
    ) -> Result<Writer, ClientError> {
        self.shared.log_service.knowledge.epoch.check_pin()?;
        Ok(Writer::start(self, self.request_session(true, None, Some(condition)).await?, true))
    }

    /// Returns the condition that no writer opens after this call.
    pub async fn find_fence_condition(&self) -> Result<FenceCondition, ClientError> {
        let fence = self.shared.log_service.call_leader(&GetLastFence {}, self.timeout);
        // The saved position confirms the epoch, and that the log accepts appends.
        let (_, fence) = tokio::try_join!(self.get_saved_position(), fence)?;
        let last_writer = Some(fence.last_writer);
        Ok(FenceCondition { last_writer, ..FenceCondition::new(fence.writer) })
    }

    async fn open_session(
        &self,
        is_exclusive: bool,
        idle_timeout: Option<Duration>,
    ) -> Result<OpenedWriter, ClientError> {
        let start_time = Instant::now();
        let get_client = || self.with_remaining_timeout(start_time);
        self.shared.log_service.knowledge.epoch.check_pin()?;
        if !is_exclusive {
            return self.request_session(false, idle_timeout, None).await;
        }
        // Fencing cannot be undone, so the request is not left with a log that cannot commit.
        // With a condition, a request that arrives after this call has ended fences no later writer.
        let mut condition = get_client().find_fence_condition().await?;
        loop {
            let result = get_client().request_session(true, idle_timeout, Some(condition)).await;
            if !matches!(result, Err(ClientError::Service(ServiceError::Fenced { .. }))) {
                return result;
            }
            let current_condition = get_client().find_fence_condition().await?;
            if std::mem::replace(&mut condition, current_condition) == current_condition {
                return result;
            }
        }
    }

    async fn request_session(
        &self,
        is_exclusive: bool,
        idle_timeout: Option<Duration>,
        fence_condition: Option<FenceCondition>,
    ) -> Result<OpenedWriter, ClientError> {
        let request_key = generate_id();
        let holder = Holder {
            client_name: Some(self.shared.name.clone()),
            request_key: Some(request_key),
            idle_timeout_micros: idle_timeout.map(|timeout| timeout.as_micros() as u64),
            fence_condition,
            ..Self::describe_holder()
        };
        let cleanup = self.call_on_drop(CancelOpenWriter { request_key });
        let request = WithHolder { request: OpenWriter { is_exclusive }, holder };
        let opened = self.call_leader(&request).await?;
        self.shared.log_service.observe_epoch(opened.epoch)?;
        cleanup.disarm();
        Ok(opened)
    }
}
