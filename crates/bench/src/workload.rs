//! The workload file: parsing, validation and scaling. `docs/workloads.md` defines its keys.

use std::path::Path;
use std::time::Duration;

use bytesize::ByteSize;
use serde::{Deserialize, Deserializer, Serialize, de::Error as _};
use surgepage_checker::generator::RecordMix;
use surgepage_format::native::COMPUTE_ROUNDS_PER_MICROSECOND;

use crate::error::Result;
use crate::{BenchError, Scales};

/// A shorter read lag is not scaled.
const MIN_SCALED_LAG: Duration = Duration::from_secs(10);

/// The longest run, which bounds the memory of its time series.
const MAX_RUN_DURATION: Duration = Duration::from_hours(24);

/// A workload, at full scale or after [`Workload::scale`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
#[allow(missing_docs, reason = "docs/workloads.md defines the keys")]
#[cfg_attr(test, derive(Default))]
pub struct Workload {
    pub seed: u64,
    pub clients: u32,
    pub pages: u64,
    pub writers: Option<u32>,
    #[serde(default = "get_default_max_apply_lag")]
    pub max_apply_lag: ByteSize,
    #[serde(rename = "phase")]
    pub phases: Vec<Phase>,
}

/// A `[[phase]]` table.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
#[allow(missing_docs, reason = "docs/workloads.md defines the keys")]
pub struct Phase {
    pub name: String,
    #[serde(with = "surgepage_protocol::duration")]
    pub duration: Duration,
    /// In bytes a second.
    #[serde(deserialize_with = "deserialize_byte_rate")]
    pub log_rate: f64,
    pub read_rate: f64,
    #[serde(default, with = "surgepage_protocol::duration")]
    pub ramp: Duration,
    pub pulse: Option<Pulse>,
    #[serde(default = "get_default_record_bytes")]
    pub record_bytes: [u16; 2],
    #[serde(default)]
    pub image_fraction: f64,
    #[serde(default)]
    pub append_fraction: f64,
    #[serde(default = "get_default_skew")]
    pub write_skew: f64,
    #[serde(default = "get_default_skew")]
    pub read_skew: f64,
    #[serde(default)]
    pub hot_set_seed: u64,
    #[serde(default = "get_one")]
    pub hot_set_overlap: f64,
    #[serde(default = "get_one")]
    pub hot_pages: u32,
    #[serde(default)]
    pub hot_page_write_fraction: f64,
    #[serde(default)]
    pub hot_page_read_fraction: f64,
    #[serde(default, with = "surgepage_protocol::duration::optional")]
    pub record_cost: Option<Duration>,
    #[serde(default, with = "surgepage_protocol::duration::optional")]
    pub hot_page_record_cost: Option<Duration>,
    #[serde(default)]
    pub read_after_write_fraction: f64,
    #[serde(default)]
    pub lease: bool,
    #[serde(default)]
    pub scan_fraction: f64,
    #[serde(default = "get_default_read_lag")]
    pub read_lag: Vec<ReadLag>,
    #[serde(default)]
    pub future_read_fraction: f64,
}

/// Confines writes to the start of each period.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Pulse {
    /// The length of one cycle.
    #[serde(with = "surgepage_protocol::duration")]
    pub period: Duration,
    /// The share of each cycle that has writes.
    pub duty: f64,
}

/// One age of the positions that reads ask for.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ReadLag {
    /// The age.
    #[serde(with = "surgepage_protocol::duration")]
    pub lag: Duration,
    /// Its relative frequency.
    pub weight: f64,
}

fn get_default_max_apply_lag() -> ByteSize {
    surgepage_config::ClusterConfig::default().max_apply_lag
}

fn get_default_record_bytes() -> [u16; 2] {
    [60, 200]
}

fn get_default_skew() -> f64 {
    0.9
}

fn get_one<T: From<u8>>() -> T {
    1.into()
}

fn get_default_read_lag() -> Vec<ReadLag> {
    vec![ReadLag { lag: Duration::ZERO, weight: 1.0 }]
}

fn deserialize_byte_rate<'de, D: Deserializer<'de>>(deserializer: D) -> Result<f64, D::Error> {
    let text = String::deserialize(deserializer).unwrap_or_default();
    let size = text.trim().strip_suffix("/s").and_then(|size| size.trim().parse::<ByteSize>().ok());
    let size = size.ok_or_else(|| D::Error::custom("expected a rate such as \"350MB/s\""))?;
    Ok(size.as_u64() as f64)
}

/// Multiplies `duration` by `factor`, saturating.
pub(crate) fn scale_duration(duration: Duration, factor: f64) -> Duration {
    Duration::try_from_secs_f64(duration.as_secs_f64() * factor).unwrap_or(Duration::MAX)
}

fn check_range(key: &str, value: f64, low: f64, high: f64) -> Result<(), String> {
    if (low..=high).contains(&value) {
        Ok(())
    } else {
        Err(format!("{key} is {value}, outside {low}..={high}"))
    }
}

impl Workload {
    /// Reads the file at `path`.
    pub fn load(path: &Path) -> Result<Self> {
        let text = std::fs::read_to_string(path).map_err(|error| error.to_string());
        text.and_then(|text| Self::parse(&text))
            .map_err(|reason| BenchError::invalid_file(path, reason))
    }

    /// Parses and validates the contents of a workload file.
    pub fn parse(text: &str) -> Result<Self, String> {
        let workload: Self = toml::from_str(text).map_err(|error| error.to_string())?;
        check_range("clients", workload.clients.into(), 1.0, 100_000.0)?;
        check_range("pages", workload.pages as f64, 1.0, 1e12)?;
        let min_writer_count = workload.phases.iter().any(|phase| phase.log_rate > 0.0).into();
        let writer_count = workload.get_writer_count().into();
        check_range("writers", writer_count, min_writer_count, workload.clients.into())?;
        check_range("the number of [[phase]] tables", workload.phases.len() as f64, 1.0, 1000.0)?;
        for phase in &workload.phases {
            phase
                .validate(workload.pages.try_into().unwrap_or(u32::MAX))
                .map_err(|reason| format!("phase {:?}: {reason}", phase.name))?;
        }
        Ok(workload)
    }

    /// Multiplies the rates, durations and sizes by `scales`.
    pub fn scale(mut self, scales: Scales) -> Result<Self> {
        let scale_size =
            |size: u64| ((size as f64 * scales.get_data_scale()).round() as u64).max(1);
        self.pages = scale_size(self.pages);
        self.max_apply_lag = ByteSize(scale_size(self.max_apply_lag.as_u64()));
        for phase in &mut self.phases {
            phase.log_rate *= scales.scale;
            phase.read_rate *= scales.scale;
            phase.hot_pages = self.pages.min(phase.hot_pages.into()) as u32;
            let lags = phase.read_lag.iter_mut().map(|entry| &mut entry.lag);
            let long_lags = lags.filter(|lag| **lag >= MIN_SCALED_LAG);
            for duration in [&mut phase.duration, &mut phase.ramp].into_iter().chain(long_lags) {
                *duration = scale_duration(*duration, scales.time_scale);
            }
        }
        self.check_scaled_limits()
            .map_err(|reason| BenchError::Usage(format!("after scaling, {reason}")))?;
        Ok(self)
    }

    fn check_scaled_limits(&self) -> Result<(), String> {
        let max_seconds = MAX_RUN_DURATION.as_secs_f64();
        check_range("pages", self.pages as f64, 1.0, 4e9)?;
        check_range(
            "the duration in seconds",
            self.get_duration().as_secs_f64(),
            0.1,
            max_seconds,
        )?;
        check_range(
            "the largest lag in seconds",
            self.get_max_lag().as_secs_f64(),
            0.0,
            max_seconds,
        )?;
        self.phases.iter().try_for_each(|phase| {
            check_range("log_rate", phase.log_rate, 0.0, 1e11)?;
            check_range("read_rate", phase.read_rate, 0.0, 1e8)
        })
    }

    /// Returns `writers` or its default.
    pub fn get_writer_count(&self) -> u32 {
        self.writers.unwrap_or(self.clients)
    }

    /// Returns the length of all phases together.
    pub fn get_duration(&self) -> Duration {
        self.get_phase_start(self.phases.len())
    }

    /// Returns the time from the start of the first phase to that of phase `phase_index`.
    pub fn get_phase_start(&self, phase_index: usize) -> Duration {
        let durations = self.phases[..phase_index].iter().map(|phase| phase.duration);
        durations.fold(Duration::ZERO, Duration::saturating_add)
    }

    /// Returns the phase with the least log, which stands for the load outside the workload.
    pub fn find_lightest_phase(&self) -> Option<&Phase> {
        self.phases.iter().min_by(|left, right| left.log_rate.total_cmp(&right.log_rate))
    }

    /// Returns the largest read lag of any phase.
    pub fn get_max_lag(&self) -> Duration {
        let entries = self.phases.iter().flat_map(|phase| &phase.read_lag);
        entries.map(|entry| entry.lag).max().unwrap_or_default()
    }
}

impl Phase {
    fn validate(&self, page_count: u32) -> Result<(), String> {
        // The sums are rounded, because 0.1 + 0.2 + 0.7 need not be exactly 1.
        let add_shares = |shares: &[f64]| (shares.iter().sum::<f64>() * 1e9).round() / 1e9;
        for (key, share) in [
            ("image_fraction", self.image_fraction),
            ("append_fraction", self.append_fraction),
            ("hot_set_overlap", self.hot_set_overlap),
            ("hot_page_write_fraction", self.hot_page_write_fraction),
            ("hot_page_read_fraction", self.hot_page_read_fraction),
            ("read_after_write_fraction", self.read_after_write_fraction),
            ("scan_fraction", self.scan_fraction),
            ("future_read_fraction", self.future_read_fraction),
            (
                "append_fraction + hot_page_write_fraction",
                add_shares(&[self.append_fraction, self.hot_page_write_fraction]),
            ),
            (
                "scan_fraction + hot_page_read_fraction",
                add_shares(&[self.scan_fraction, self.hot_page_read_fraction]),
            ),
        ] {
            check_range(key, share, 0.0, 1.0)?;
        }
        check_range("read_rate", self.read_rate, 0.0, 1e12)?;
        check_range("write_skew", self.write_skew, 0.0, 10.0)?;
        check_range("read_skew", self.read_skew, 0.0, 10.0)?;
        let seconds = self.duration.as_secs_f64();
        check_range("duration in seconds", seconds, 0.001, 1e9)?;
        check_range("ramp in seconds", self.ramp.as_secs_f64(), 0.0, seconds)?;
        if let Some(pulse) = self.pulse {
            check_range("pulse.period in seconds", pulse.period.as_secs_f64(), 0.001, 1e9)?;
            check_range("pulse.duty", pulse.duty, 0.001, 1.0)?;
        }
        for entry in &self.read_lag {
            check_range("a weight of read_lag", entry.weight, 0.0, 1e9)?;
        }
        if self.read_lag.iter().all(|entry| entry.weight == 0.0) {
            return Err("read_lag needs an entry with a weight above 0".to_owned());
        }
        self.get_record_mix().validate(page_count)
    }

    /// Returns whether the phase uses the test-only compute operation.
    pub fn has_record_cost(&self) -> bool {
        self.record_cost.or(self.hot_page_record_cost).is_some()
    }

    /// Returns the log that the phase offers, without regard to its ramp.
    pub fn get_log_bytes(&self) -> f64 {
        self.log_rate * self.duration.as_secs_f64()
    }

    /// Estimates how much the phase's new pages add to the database.
    pub fn estimate_appended_bytes(&self) -> f64 {
        self.get_log_bytes() * self.append_fraction
    }

    /// Returns the keys that determine the phase's records.
    pub fn get_record_mix(&self) -> RecordMix {
        let count_rounds = |cost: Duration| {
            (cost.as_secs_f64() * 1e6 * f64::from(COMPUTE_ROUNDS_PER_MICROSECOND)).round() as u32
        };
        RecordMix {
            record_bytes: self.record_bytes,
            image_fraction: self.image_fraction,
            append_fraction: self.append_fraction,
            write_skew: self.write_skew,
            hot_set_seed: self.hot_set_seed,
            hot_pages: self.hot_pages,
            hot_page_write_fraction: self.hot_page_write_fraction,
            round_count: self.record_cost.map(count_rounds),
            hot_page_round_count: self.hot_page_record_cost.map(count_rounds),
        }
    }
}
