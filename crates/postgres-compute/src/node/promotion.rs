//! Turns a read node into the primary: catch up, fence the old writer, replay the rest, end recovery.
//!
//! A request is one byte on the node's promotion socket, and the reply is a JSON result.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use surgepage_client::{ClientError, ServiceError};
use surgepage_format::Position;
use surgepage_postgres::wal::WAL_PAGE_BYTES;
use surgepage_postgres_preload::message::ServerPhase;
use surgepage_protocol::control::failover::FenceCondition;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{UnixListener, UnixStream};
use tokio::sync::{mpsc, oneshot, watch};

use super::directory::DATA_DIRECTORY_NAME;
use super::progress::OutageRetry;
use super::promotion_check::{
    SettingsCheck, check_commit_timestamps, check_restart, prepare_promotion,
};
use super::{NodeContext, Role, durable_files, retry_takeover, wal_history};
use crate::control_file::ControlFile;
use crate::error::{ComputeError, Result, WithPath, refuse};
use crate::replication::sender::Feedback;
use crate::snapshot::run_blocking;
use crate::wal_directory::WalDirectory;

pub const SOCKET_NAME: &str = "control.sock";

/// Promotes the read node that runs in `directory`. Returns the end of the previous primary's WAL
/// once the node accepts writes.
pub async fn request_promotion(directory: &Path) -> Result<Position> {
    let mut socket =
        match UnixStream::connect(directory.join(DATA_DIRECTORY_NAME).join(SOCKET_NAME)).await {
            Ok(socket) => socket,
            Err(error) => {
                refuse!("cannot reach a compute node in {}: {error}", directory.display())
            }
        };
    socket.write_u8(0).await?;
    let mut reply = Vec::new();
    socket.read_to_end(&mut reply).await?;
    match serde_json::from_slice::<Result<Position, String>>(&reply) {
        Ok(result) => result.map_err(ComputeError::Refused),
        Err(_) => refuse!("the compute node ended during the promotion: see its log"),
    }
}

pub struct Promoter {
    pub context: Arc<NodeContext>,
    pub role: Role,
    pub feedback: watch::Receiver<Feedback>,
    pub postmaster_id: Pid,
    /// A read node's values, in the control file's order.
    pub capacity_settings: [u32; 5],
    /// Whether one of them is above its configured value.
    pub has_raised_settings: bool,
    pub settings_check: SettingsCheck,
    /// A read node's `track_commit_timestamp`.
    pub tracks_commit_timestamps: bool,
}

type Nomination = (FenceCondition, oneshot::Sender<Result<Position>>);

/// Gives the [`Promoter`] the nominations of the node.
pub struct PromotionRequests(mpsc::Sender<Nomination>);

impl PromotionRequests {
    pub fn create() -> (Self, mpsc::Receiver<Nomination>) {
        let (sender, receiver) = mpsc::channel(1);
        (Self(sender), receiver)
    }

    /// Like [`request_promotion`], but fences the primary only if `condition` holds.
    pub async fn promote_nominee(&self, condition: FenceCondition) -> Result<Position> {
        let (sender, receiver) = oneshot::channel();
        self.0.send((condition, sender)).await.map_err(io::Error::other)?;
        receiver.await.map_err(io::Error::other)?
    }
}

/// Returns whether `error` reports that the condition of a fence did not hold, or that a later
/// session has fenced the node's own.
pub fn is_fence_refusal(error: &ComputeError) -> bool {
    matches!(error, ComputeError::Client(ClientError::Service(ServiceError::Fenced { .. })))
}

fn describe_unfenced_failure(error: ComputeError) -> ComputeError {
    let reason = format!("the node cannot take over, and has fenced nobody: {error}");
    match error {
        ComputeError::ReplayStalled(_) => ComputeError::ReplayStalled(reason),
        _ => ComputeError::Refused(reason),
    }
}

impl Promoter {
    pub async fn serve_requests(
        mut self,
        listener: UnixListener,
        mut nominations: mpsc::Receiver<Nomination>,
    ) -> Result<()> {
        loop {
            // A promotion stands even if its requester has gone.
            tokio::select! {
                socket = super::listener::accept_connection(&listener) => self.serve_request(socket).await?,
                Some((condition, sender)) = nominations.recv() => {
                    let _ = sender.send(self.promote_node(condition).await);
                }
            }
            let member = &self.context.member;
            if self.role != Role::Primary && member.get_run().writer.is_some() {
                if member.failover.is_some() {
                    refuse!("the takeover has failed after its fence");
                }
                member.update_run(|run| run.writer = None);
            }
        }
    }

    async fn serve_request(&mut self, mut socket: UnixStream) -> Result<()> {
        if socket.read_u8().await.is_ok() {
            let result = self.replace_any_primary().await.map_err(|error| error.to_string());
            let _ = socket.write_all(&serde_json::to_vec(&result).map_err(io::Error::from)?).await;
        }
        Ok(())
    }

    /// The checks hold only for the primary that preceded them, so they are repeated for a later one.
    async fn replace_any_primary(&mut self) -> Result<Position> {
        let mut retry = OutageRetry::new("cannot prepare the promotion", None);
        loop {
            let condition = match self.context.client.find_fence_condition().await {
                Ok(condition) => condition,
                Err(error) => {
                    retry.handle_error(error.into()).await.map_err(describe_unfenced_failure)?;
                    continue;
                }
            };
            match self.promote_node(condition).await {
                Err(error)
                    if error.is_transient() && self.context.member.get_run().writer.is_none() =>
                {
                    retry.handle_error(error).await.map_err(describe_unfenced_failure)?
                }
                Err(error)
                    if is_fence_refusal(&error)
                        && self.context.member.get_run().writer.is_none() =>
                {
                    tracing::warn!(%error, "repeating the promotion");
                }
                result => return result,
            }
        }
    }

    async fn promote_node(&mut self, mut condition: FenceCondition) -> Result<Position> {
        match self.role {
            Role::ReadNode => {}
            Role::Primary => refuse!("the node is already the primary"),
            Role::FixedPosition(_) => refuse!("a node at a fixed LSN cannot be promoted"),
        }
        // The takeover may replace files that root has added.
        let owner = self.context.directory_owner.clone();
        run_blocking(move || Ok(owner.transfer_ownership()?)).await?;
        let prepare = async {
            self.settings_check.restrict_fence(&self.context.client, &mut condition).await?;
            let promotion = prepare_promotion(&self.context, self.capacity_settings).await?;
            if condition.is_dry_run {
                check_restart(&self.context, self.has_raised_settings).await?;
            }
            Ok::<_, ComputeError>(promotion)
        };
        let _promotion = match prepare.await {
            Ok(promotion) => promotion,
            Err(error) if error.is_transient() => return Err(error),
            Err(error) => return Err(describe_unfenced_failure(error)),
        };
        if !self.tracks_commit_timestamps {
            check_commit_timestamps(&self.context.data_directory).await?;
        }
        self.context.member.update_run(|run| run.fence_condition = Some(condition));
        let log_end = retry_takeover(&self.context).await?;
        if let Err(error) = self.end_recovery(log_end).await {
            durable_files::abandon_takeover(&self.context).await;
            return Err(error);
        }
        while !ControlFile::read(&self.context.data_directory)
            .is_ok_and(|file| file.is_in_production())
        {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
        self.role = Role::Primary;
        wal_history::wait_for_retained_segments(&self.context, ServerPhase::Primary).await?;
        Ok(log_end)
    }

    /// Makes PostgreSQL replay up to `log_end`, and then open for writes.
    async fn end_recovery(&mut self, log_end: Position) -> Result<()> {
        // The postmaster reloads the configuration before it handles the promotion.
        kill(self.postmaster_id, Signal::SIGHUP).map_err(io::Error::from)?;
        self.feedback
            .wait_for(|feedback| feedback.flushed >= log_end)
            .await
            .map_err(io::Error::other)?;
        // A recycled segment has old bytes there, which could pass for the start of a record.
        let zeros = vec![0; (log_end.0.next_multiple_of(WAL_PAGE_BYTES) - log_end.0) as usize];
        WalDirectory::open_for_writing(&self.context.data_directory, self.context.identity)
            .write_at(log_end, &zeros)?;
        // PostgreSQL removes this file only if it starts a new timeline.
        let standby_path = self.context.data_directory.join("standby.signal");
        std::fs::remove_file(&standby_path).or_else(|error| match error.kind() {
            io::ErrorKind::NotFound => Ok(()),
            _ => Err(error).with_path(&standby_path),
        })?;
        // As with `pg_ctl promote`, PostgreSQL first replays all the WAL that it has received.
        let signal_path = self.context.data_directory.join("promote");
        std::fs::File::create_new(&signal_path).with_path(&signal_path)?;
        kill(self.postmaster_id, Signal::SIGUSR1).map_err(io::Error::from)?;
        Ok(())
    }
}
