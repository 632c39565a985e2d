//! Durations as text, such as `1h 30m`. The module is also an argument for `#[serde(with)]`.

use std::time::Duration;

use humantime_serde::re::humantime;
pub use humantime_serde::serialize;
use serde::de::Error;
use serde::{Deserialize, Deserializer};

/// The longest duration, 1,000 years. Adding it to a time cannot overflow.
pub const MAX_DURATION: Duration = Duration::from_secs(1000 * 31_557_600);

/// Parses a duration of at most [`MAX_DURATION`].
pub fn parse_duration(text: &str) -> Result<Duration, String> {
    // humantime 2.4 can panic when it adds up terms, so it gets one term at a time.
    let terms = text
        .trim()
        .as_bytes()
        .chunk_by(|left, right| !left.is_ascii_alphabetic() || right.is_ascii_alphabetic());
    let mut total = None::<Duration>;
    for term in terms {
        let duration = humantime::parse_duration(&String::from_utf8_lossy(term))
            .map_err(|error| format!("{text:?} is not a duration: {error}"))?;
        total = Some(duration.saturating_add(total.unwrap_or_default()));
    }
    (total.filter(|total| *total <= MAX_DURATION))
        .ok_or_else(|| format!("{text:?} is not a duration of at most 1000years"))
}

/// Deserializes a string with [`parse_duration`].
pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Duration, D::Error> {
    parse_duration(&String::deserialize(deserializer)?).map_err(D::Error::custom)
}

/// The `#[serde(with)]` argument for an `Option<Duration>`.
pub mod optional {
    pub use super::serialize;
    use super::{Deserialize, Deserializer, Duration, Error, parse_duration};

    /// Deserializes an optional string with [`parse_duration`].
    pub fn deserialize<'de, D: Deserializer<'de>>(
        deserializer: D,
    ) -> Result<Option<Duration>, D::Error> {
        let text = Option::<String>::deserialize(deserializer)?;
        text.as_deref().map(parse_duration).transpose().map_err(D::Error::custom)
    }
}
