//! A client's name, its counters for the log leader, and the pacing of reads under a cap.

use std::io;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use surgepage_config::ClusterConfig;
use surgepage_protocol::control::Role;
use surgepage_protocol::control::clients::{
    ClientCounters, ReadAllowance, is_client_name_character, validate_client_name,
};
use surgepage_protocol::control::statistics::{LATENCY_BOUNDS_MICROS, LatencyHistogram};
use tokio::sync::{Mutex, OnceCell};
use tokio::time::{Instant, sleep};

const NAME_VARIABLE: &str = "SURGEPAGE_CLIENT_NAME";
const MAX_NAME_PART_BYTES: usize = 64;

/// How much of a cap's unused rate accumulates, and how soon a waiting read notices a new cap.
const PACING_SECONDS: f64 = 0.1;

/// Returns the file name of this process's program.
pub(crate) fn get_program_name() -> String {
    let path = std::path::PathBuf::from(std::env::args_os().next().unwrap_or_default());
    path.file_name().unwrap_or_default().to_string_lossy().into_owned()
}

/// Returns a random id of 53 bits, which survive every JSON parser. The generator of `fastrand` would
/// repeat after a fork.
pub(crate) fn generate_id() -> u64 {
    uuid::Uuid::new_v4().as_u64_pair().1 % (1 << 53)
}

pub(crate) fn get_host_name() -> String {
    rustix::system::uname().nodename().to_string_lossy().into_owned()
}

/// Returns the name from the environment, or `PROGRAM@HOST:PID`. A credential that is not a role's
/// default one takes the place of the program.
pub(crate) fn choose_client_name(config: &ClusterConfig) -> io::Result<String> {
    if let Some(name) = std::env::var_os(NAME_VARIABLE).filter(|name| !name.is_empty()) {
        let name = name.to_string_lossy().into_owned();
        return validate_client_name(&name).map(|()| name).map_err(|error| {
            io::Error::new(io::ErrorKind::InvalidInput, format!("{NAME_VARIABLE}: {error}"))
        });
    }
    let credential = config.tls.as_ref().map(|tls| tls.credential.clone());
    let credential = credential.filter(|name| name.parse::<Role>().is_err());
    let [program, host] =
        [credential.unwrap_or_else(get_program_name), get_host_name()].map(|mut part| {
            part.retain(is_client_name_character);
            part.truncate(MAX_NAME_PART_BYTES);
            part
        });
    Ok(format!("{program}@{host}:{}", std::process::id()))
}

#[derive(Default)]
pub(crate) struct AtomicHistogram {
    sum_micros: AtomicU64,
    counts: [AtomicU64; LATENCY_BOUNDS_MICROS.len() + 1],
}

impl AtomicHistogram {
    #[inline]
    pub fn record_latency(&self, latency: Duration) {
        let micros = latency.as_micros() as u64;
        self.counts[LatencyHistogram::find_bucket(micros)].fetch_add(1, Relaxed);
        self.sum_micros.fetch_add(micros, Relaxed);
    }

    fn take_histogram(&self) -> LatencyHistogram {
        LatencyHistogram {
            counts: self.counts.each_ref().map(|count| count.swap(0, Relaxed)),
            sum_micros: self.sum_micros.swap(0, Relaxed),
        }
    }
}

/// The [`ClientCounters`] since the last report.
#[derive(Default)]
pub(crate) struct ActivityCounters {
    pub pages_read: AtomicU64,
    pub failed_reads: AtomicU64,
    pub read_latency: AtomicHistogram,
    pub commit_latency: AtomicHistogram,
}

impl ActivityCounters {
    pub fn take_counters(&self) -> ClientCounters {
        ClientCounters {
            pages_read: self.pages_read.swap(0, Relaxed),
            failed_reads: self.failed_reads.swap(0, Relaxed),
            read_latency: self.read_latency.take_histogram(),
            commit_latency: self.commit_latency.take_histogram(),
        }
    }
}

/// Keeps reads within a [`ReadAllowance`].
#[derive(Default)]
pub(crate) struct ReadPacer {
    /// The bits of the allowed pages per second, which are 0 without a cap.
    rate_bits: AtomicU64,
    /// The pages that may be read, which may be negative, and when that was computed.
    balance: Mutex<Option<(f64, Instant)>>,
    pub has_delayed_read: AtomicBool,
    /// It is set once a read has asked the leader for the cap.
    pub first_allowance: OnceCell<()>,
}

impl ReadPacer {
    pub fn set_allowance(&self, allowance: ReadAllowance) {
        let rate = allowance.pages_per_second.filter(|rate| *rate > 0.0);
        self.rate_bits.store(rate.map_or(0, f64::to_bits), Relaxed);
    }

    #[inline]
    pub fn is_capped(&self) -> bool {
        self.rate_bits.load(Relaxed) != 0
    }

    /// Waits until `page_count` pages may be read. It is cancel-safe, and callers proceed in order.
    ///
    /// A read waits for its own pages' share of the cap, or short-lived clients would never wait. After
    /// `debt_time` it waits only for the share of earlier reads, so that no read is too large for a cap.
    pub async fn acquire_pages(&self, page_count: usize, debt_time: Instant) {
        let mut guard = self.balance.lock().await;
        let (balance, time) = guard.get_or_insert_with(|| (0.0, Instant::now()));
        let mut waiting_page_count = 0.0;
        loop {
            let (rate, now) = (f64::from_bits(self.rate_bits.load(Relaxed)), Instant::now());
            if rate == 0.0 {
                return;
            }
            let refill = rate * (now - std::mem::replace(time, now)).as_secs_f64();
            *balance = (*balance + refill).min(rate * PACING_SECONDS + waiting_page_count);
            let required_balance = if now < debt_time { page_count as f64 } else { 0.0 };
            if *balance >= required_balance {
                *balance -= page_count as f64;
                return;
            }
            self.has_delayed_read.store(true, Relaxed);
            waiting_page_count = page_count as f64;
            let delay =
                Duration::from_secs_f64(((required_balance - *balance) / rate).min(PACING_SECONDS));
            sleep(if now < debt_time { delay.min(debt_time - now) } else { delay }).await;
        }
    }
}
