//! Keeps the verdict on each peer's certificate chain current.
//!
//! Connections with the same chain share one verdict. A background thread renews the verdicts
//! before they expire, so an I/O thread verifies a chain only after its runtime was suspended. See
//! `journal/design/operations/certificate-checks.md`.

#[cfg(test)]
mod tests;

use std::collections::HashMap;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::mpsc::{SyncSender, sync_channel};
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::time::{Duration, Instant, SystemTime};
use std::{io, thread};

use rustix::time::{ClockId, clock_gettime};
use surgepage_config::ClusterConfig;
use tokio_rustls::rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use tokio_rustls::rustls::{CertificateError, Error};

use crate::tls::{RELOAD_INTERVAL, SettingsSnapshot, TlsContext, TlsSettings};

/// How long a verdict is used after the files behind it were read.
const MAX_VERDICT_AGE: Duration = Duration::from_secs(2);

/// With the timer of an idle connection, a renewal starts up to [`RELOAD_INTERVAL`] later than
/// this, and so still before [`MAX_VERDICT_AGE`].
const RENEWAL_INTERVAL: Duration = Duration::from_millis(750);

/// The coarse clock is behind by at most one tick of the kernel.
const MAX_COARSE_LAG_MILLIS: u64 = 10;

fn read_clock_millis(clock: ClockId) -> u64 {
    let time = clock_gettime(clock);
    time.tv_sec as u64 * 1000 + time.tv_nsec as u64 / 1_000_000
}

#[derive(Clone, PartialEq, Eq, Hash)]
pub(crate) struct PeerChain {
    /// The peer's certificate and then its intermediates.
    pub certificates: Vec<CertificateDer<'static>>,
    /// The peer's name, if it is a node that has accepted the connection.
    pub server_name: Option<ServerName<'static>>,
}

impl PeerChain {
    /// Verifies the chain at `now`, and returns the last second in which it is valid.
    fn find_expiry(&self, settings: &TlsSettings, now: UnixTime) -> Result<UnixTime, Error> {
        let verify =
            |time| settings.verify_peer(&self.certificates, self.server_name.as_ref(), time);
        verify(now)?;
        // The verifier states the expiry only in an error.
        let mut time = UnixTime::since_unix_epoch(Duration::MAX);
        while let Err(Error::InvalidCertificate(error)) = verify(time) {
            match error {
                CertificateError::ExpiredContext { not_after, .. } if not_after < time => {
                    time = not_after
                }
                _ => return Ok(now),
            }
        }
        Ok(time)
    }

    /// Returns the expiry of a lone certificate. The verifier states it before it checks a signature.
    fn peek_expiry(&self, settings: &TlsSettings) -> Option<UnixTime> {
        let [_] = self.certificates[..] else { return None };
        let time = UnixTime::since_unix_epoch(Duration::MAX);
        match settings.verify_peer(&self.certificates, self.server_name.as_ref(), time) {
            Err(Error::InvalidCertificate(CertificateError::ExpiredContext {
                not_after, ..
            })) => Some(not_after),
            _ => None,
        }
    }
}

/// The chains of the open connections of one acceptor or connector.
pub(crate) struct TrustTable {
    pub context: Arc<TlsContext>,
    chains: Mutex<HashMap<PeerChain, Weak<ChainTrust>>>,
    /// The origin of all times in milliseconds.
    start_time: Instant,
    /// The same on the kernel's monotonic clock.
    start_clock_millis: u64,
    next_renewal_millis: AtomicU64,
    /// Wakes the renewal thread, which ends when this is dropped.
    renewal_sender: SyncSender<()>,
    /// The thread of each verification.
    #[cfg(test)]
    verifying_threads: Mutex<Vec<thread::ThreadId>>,
}

impl TrustTable {
    /// Loads the files that `config` names, or returns `None` for a cluster without TLS.
    pub fn load(config: &ClusterConfig) -> io::Result<Option<Arc<Self>>> {
        let Some(context) = TlsContext::load(config)? else { return Ok(None) };
        let (renewal_sender, renewal_receiver) = sync_channel(1);
        let table = Arc::new(Self {
            context,
            chains: Mutex::default(),
            start_clock_millis: read_clock_millis(ClockId::Monotonic),
            start_time: Instant::now(),
            next_renewal_millis: (RENEWAL_INTERVAL.as_millis() as u64).into(),
            renewal_sender,
            #[cfg(test)]
            verifying_threads: Mutex::default(),
        });
        let weak_table = Arc::downgrade(&table);
        let run_renewals = move || {
            let tables = renewal_receiver.iter().map_while(|()| weak_table.upgrade());
            tables.for_each(|table| table.renew_verdicts())
        };
        // Starting a thread can block for milliseconds, so no socket read or write does it. Without
        // the thread, `check_trust` renews each verdict when it expires.
        let _ = thread::Builder::new().name("trust".to_owned()).spawn(run_renewals);
        Ok(Some(table))
    }

    /// Returns the entry of `chain`, which a handshake has just verified with `snapshot`.
    pub fn register_chain(
        self: &Arc<Self>,
        chain: PeerChain,
        snapshot: &SettingsSnapshot,
    ) -> Arc<ChainTrust> {
        let mut chains = self.lock_chains();
        let entry = chains.entry(chain.clone()).or_default();
        if let Some(trust) = entry.upgrade() {
            // A refusal may have been due to a clock that has since been corrected.
            trust.lock_verdict().take_if(|verdict| verdict.expiry.is_err());
            return trust;
        }
        let deadline_millis = self.convert_to_millis(snapshot.read_time + MAX_VERDICT_AGE).into();
        // Without it, each new client would verify every node again in its first second.
        let verdict = (chain.peek_expiry(&snapshot.settings))
            .map(|expiry| Verdict { settings: snapshot.settings.clone(), expiry: Ok(expiry) });
        let trust = Arc::new(ChainTrust {
            chain,
            table: self.clone(),
            deadline_millis,
            verdict: Mutex::new(verdict),
        });
        *entry = Arc::downgrade(&trust);
        trust
    }

    fn convert_to_millis(&self, time: Instant) -> u64 {
        (time - self.start_time).as_millis() as u64
    }

    /// Returns an upper bound on the time. Unlike the exact clock, it does not stall the CPU's pipeline.
    #[inline]
    fn read_coarse_millis(&self) -> u64 {
        (read_clock_millis(ClockId::MonotonicCoarse) + MAX_COARSE_LAG_MILLIS)
            .saturating_sub(self.start_clock_millis)
    }

    fn lock_chains(&self) -> MutexGuard<'_, HashMap<PeerChain, Weak<ChainTrust>>> {
        self.chains.lock().expect("no holder panics")
    }

    #[cold]
    fn start_renewal(&self, now_millis: u64) {
        let next_millis = now_millis + RENEWAL_INTERVAL.as_millis() as u64;
        if self.next_renewal_millis.fetch_max(next_millis, Relaxed) <= now_millis {
            // A full channel already has a renewal that has not started.
            let _ = self.renewal_sender.try_send(());
        }
    }

    fn renew_verdicts(&self) {
        let snapshot = self.context.get_snapshot(Duration::ZERO);
        let mut open_chains = Vec::new();
        self.lock_chains()
            .retain(|_, entry| entry.upgrade().map(|trust| open_chains.push(trust)).is_some());
        for trust in open_chains {
            // The next `check_trust` reports a refusal.
            let _ = trust.renew_verdict(&snapshot);
        }
    }
}

struct Verdict {
    settings: Arc<TlsSettings>,
    expiry: Result<UnixTime, Error>,
}

/// Whether one chain is trusted.
pub(crate) struct ChainTrust {
    pub chain: PeerChain,
    table: Arc<TrustTable>,
    /// The chain is trusted before this time.
    deadline_millis: AtomicU64,
    verdict: Mutex<Option<Verdict>>,
}

impl ChainTrust {
    /// Fails if the chain has expired, or if the files of [`MAX_VERDICT_AGE`] ago refuse it.
    #[inline]
    pub fn check_trust(&self) -> Result<(), Error> {
        let now_millis = self.table.read_coarse_millis();
        if now_millis >= self.deadline_millis.load(Relaxed) {
            return self.renew_verdict(&self.table.context.get_snapshot(RELOAD_INTERVAL));
        }
        if now_millis >= self.table.next_renewal_millis.load(Relaxed) {
            self.table.start_renewal(now_millis);
        }
        Ok(())
    }

    fn lock_verdict(&self) -> MutexGuard<'_, Option<Verdict>> {
        self.verdict.lock().expect("no holder panics")
    }

    /// Moves the deadline. It verifies the chain only with new settings or after its expiry.
    #[cold]
    fn renew_verdict(&self, snapshot: &SettingsSnapshot) -> Result<(), Error> {
        let mut verdict = self.lock_verdict();
        let (instant, unix_time) =
            (Instant::now(), SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default());
        let now = UnixTime::since_unix_epoch(unix_time);
        verdict.take_if(|verdict| {
            !Arc::ptr_eq(&verdict.settings, &snapshot.settings)
                || verdict.expiry.as_ref().is_ok_and(|expiry| now > *expiry)
        });
        let verdict = verdict.get_or_insert_with(|| {
            #[cfg(test)]
            self.table.verifying_threads.lock().unwrap().push(thread::current().id());
            let expiry = self.chain.find_expiry(&snapshot.settings, now);
            Verdict { settings: snapshot.settings.clone(), expiry }
        });
        let expiry =
            verdict.expiry.clone().inspect_err(|_| self.deadline_millis.store(0, Relaxed))?;
        let validity = Duration::from_secs(expiry.as_secs().saturating_add(1)) - unix_time;
        let deadline =
            (snapshot.read_time + MAX_VERDICT_AGE).min(instant + validity.min(MAX_VERDICT_AGE));
        self.deadline_millis.store(self.table.convert_to_millis(deadline), Relaxed);
        Ok(())
    }
}
