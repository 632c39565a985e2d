//! The replay policies: `feedback`, and the baselines that it is measured against.

mod baseline;
mod feedback;
pub(super) mod interface;

use surgepage_format::Position;

use self::baseline::{AgePolicy, ConstantPolicy, WeightedPolicy};
use self::feedback::FeedbackPolicy;
pub use self::feedback::compute_quiet_wait_seconds;
pub use self::interface::ReplayPolicy;
use self::interface::{CHAIN_LIMIT, DISK_QUEUE_DELAY};
use super::ReplayPlan;

/// A `policy` value that names no policy.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "policy is {0:?}; expected feedback, eager, lazy, idle, weighted, age, age:FRACTION or \
     fixed:SHARE, with a number above 0 and at most 1"
)]
pub struct PolicyError(String);

/// Creates the policy called `name`.
pub fn parse_policy(name: &str) -> Result<Box<dyn ReplayPolicy>, PolicyError> {
    Ok(match name {
        "feedback" => Box::new(FeedbackPolicy::default()),
        "eager" => Box::new(ConstantPolicy::with_share_ahead_of_reads(1.0)),
        "idle" => Box::new(ConstantPolicy(ReplayPlan::UNLIMITED)),
        "lazy" => Box::new(AgePolicy::LAZY),
        "age" => Box::new(AgePolicy::new(0.5)),
        "weighted" => Box::new(WeightedPolicy::default()),
        _ => match split_fraction(name) {
            Some(("age", lag_fraction)) => Box::new(AgePolicy::new(lag_fraction)),
            Some(("fixed", share)) => Box::new(ConstantPolicy::with_share_ahead_of_reads(share)),
            _ => return Err(PolicyError(name.to_owned())),
        },
    })
}

/// Splits `KIND:NUMBER`, if the number is above 0 and at most 1.
fn split_fraction(name: &str) -> Option<(&str, f64)> {
    let (kind, number) = name.split_once(':')?;
    Some((kind, number.parse().ok().filter(|&number| number > 0.0 && number <= 1.0)?))
}

impl ReplayPlan {
    /// Replays everything, in all the time that reads leave.
    pub(super) const UNLIMITED: Self = Self {
        chain_limit: Some(CHAIN_LIMIT),
        replay_up_to: Position::MAX,
        max_oldest_replay_count: 0,
        cpu_share: 1.0,
        disk_queue_delay: DISK_QUEUE_DELAY,
        max_neighbor_position: Position::MAX,
        allows_spilling: true,
        is_ahead_of_reads: false,
        write_limit: None,
    };
}
