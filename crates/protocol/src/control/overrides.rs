//! Live controls: settings that an operator changes for a limited time, without a restart.
//!
//! The log service replicates them, and the leader sends them to workers in progress replies.

use std::fmt;
use std::time::Duration;

use bytesize::ByteSize;
use serde::{Deserialize, Serialize};

use super::define_method;

/// One setting. The log stores a variant by its index, so new variants go at the end.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Override {
    /// Replaces `max_apply_lag`, in bytes.
    MaxApplyLag(u64),
    /// Caps the share of each core that oldest-first replay may use.
    MaxReplayShare(f64),
    /// Replays every pending record, in the time that reads leave.
    DrainBacklog,
    /// Stops verifying stored pages.
    PauseScrub,
    /// Stops writing page snapshots to the archive.
    PauseSnapshots,
    /// Starts no shard move, except to restore redundancy.
    PauseRebalancing,
}

/// An override with the time for which it lasts.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct TimedOverride {
    /// The setting.
    pub setting: Override,
    /// The remaining time.
    #[serde(with = "crate::duration")]
    pub duration: Duration,
}

/// Changes the overrides.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ChangeOverrides {
    /// Replaces the override of the same kind. A duration of zero ends it.
    Set(TimedOverride),
    /// Ends every override.
    Clear,
}
define_method!(ChangeOverrides, "change_overrides", Admin, ());

/// The combined effect of the overrides.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
#[allow(missing_docs, reason = "each field is a variant of Override")]
pub struct ActiveOverrides {
    pub max_apply_lag_bytes: Option<u64>,
    pub max_replay_share: Option<f64>,
    pub is_draining_backlog: bool,
    pub is_scrub_paused: bool,
    pub are_snapshots_paused: bool,
    pub is_rebalancing_paused: bool,
}

impl FromIterator<Override> for ActiveOverrides {
    fn from_iter<Settings: IntoIterator<Item = Override>>(settings: Settings) -> Self {
        let mut active = Self::default();
        for setting in settings {
            match setting {
                Override::MaxApplyLag(byte_count) => active.max_apply_lag_bytes = Some(byte_count),
                Override::MaxReplayShare(share) => active.max_replay_share = Some(share),
                Override::DrainBacklog => active.is_draining_backlog = true,
                Override::PauseScrub => active.is_scrub_paused = true,
                Override::PauseSnapshots => active.are_snapshots_paused = true,
                Override::PauseRebalancing => active.is_rebalancing_paused = true,
            }
        }
        active
    }
}

impl Override {
    /// Checks the value's range. The error names the value.
    pub fn validate(&self) -> Result<(), String> {
        match *self {
            Self::MaxApplyLag(byte_count @ ..1_000_000) => {
                Err(format!("the lag bound is {byte_count} bytes; expected at least 1 MB"))
            }
            Self::MaxReplayShare(share) if !(0.01..=1.0).contains(&share) => {
                Err(format!("the replay share is {share}; expected 0.01 to 1"))
            }
            _ => Ok(()),
        }
    }
}

impl fmt::Display for TimedOverride {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.setting {
            Override::MaxApplyLag(byte_count) => {
                write!(formatter, "max-apply-lag {}", ByteSize(byte_count).display().si())
            }
            Override::MaxReplayShare(share) => write!(formatter, "max-replay-share {share}"),
            Override::DrainBacklog => formatter.write_str("drain-backlog"),
            Override::PauseScrub => formatter.write_str("pause-scrub"),
            Override::PauseSnapshots => formatter.write_str("pause-snapshots"),
            Override::PauseRebalancing => formatter.write_str("pause-rebalancing"),
        }?;
        let duration = Duration::from_secs(self.duration.as_secs_f64().ceil() as u64);
        write!(formatter, " for {}", humantime_serde::re::humantime::format_duration(duration))
    }
}
