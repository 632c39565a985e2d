//! Tells whether clients may soon read, so that work that takes milliseconds would delay them.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use super::clients::ClientId;

/// How long a read, or a new connection that stays open, counts as activity.
const ACTIVITY_DURATION: Duration = Duration::from_secs(1);

pub(crate) struct ClientActivity {
    last_read_time: Instant,
    /// The recent connections with their start times, oldest first.
    new_connections: VecDeque<(Instant, ClientId)>,
}

impl ClientActivity {
    pub fn new(now: Instant) -> Self {
        Self { last_read_time: now, new_connections: VecDeque::new() }
    }

    pub fn record_read(&mut self, now: Instant) {
        self.last_read_time = now;
    }

    pub fn record_connection(&mut self, now: Instant, client: ClientId) {
        self.new_connections.push_back((now, client));
    }

    /// Returns whether there is no activity at `now`. A closed connection is none, because the
    /// cluster's own probes connect every second. Regular calls bound the memory of connections.
    pub fn check_quiet(&mut self, now: Instant, is_open: impl Fn(ClientId) -> bool) -> bool {
        let is_obsolete = |&mut (start_time, client): &mut (Instant, ClientId)| {
            now - start_time > ACTIVITY_DURATION || !is_open(client)
        };
        while self.new_connections.pop_front_if(is_obsolete).is_some() {}
        self.new_connections.is_empty() && now - self.last_read_time > ACTIVITY_DURATION
    }
}

#[cfg(test)]
#[allow(clippy::disallowed_methods, reason = "any start time will do")]
mod tests {
    use slotmap::SlotMap;

    use super::*;

    #[test]
    fn reads_and_open_connections_are_activity_but_closed_probes_are_not() {
        let (start_time, mut clients) = (Instant::now(), SlotMap::<ClientId, ()>::with_key());
        let get_time = |millis| start_time + Duration::from_millis(millis);
        let (client, probe) = (clients.insert(()), clients.insert(()));
        let mut activity = ClientActivity::new(start_time);
        activity.record_connection(get_time(2000), client);
        activity.record_connection(get_time(2500), probe);
        assert!(!activity.check_quiet(get_time(2900), |other| other == client));
        assert!(!activity.check_quiet(get_time(3100), |_| true));
        assert!(activity.check_quiet(get_time(3100), |other| other == client));
        activity.record_read(get_time(3200));
        assert!(!activity.check_quiet(get_time(4100), |_| true));
        assert!(activity.check_quiet(get_time(4300), |_| true));
    }
}
