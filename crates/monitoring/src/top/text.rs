//! The text form of a cluster's activity, 80 columns wide. The summary comes first, so that a
//! short terminal loses only rows of the server table.

use std::fmt;
use std::time::Duration;

use surgepage_protocol::byte_size::format_bytes;

use super::{ClusterActivity, ServerActivity};

/// A longer extrapolation of the lag is noise.
const MAX_FORECAST_SECONDS: f64 = 3600.0;

/// For writes, and again for reads.
const MAX_HOT_PAGE_LINES: usize = 3;

/// `status` lists the others.
const MAX_CONDITIONS: usize = 5;

impl fmt::Display for ClusterActivity {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let leader =
            self.leader.map_or("NO LEADER".to_owned(), |id| format!("leader log-replica:{id}"));
        let log_rate = format_bytes(self.log_bytes_per_second as u64);
        let commit_p99 = format_millis(self.commit_p99_ms);
        writeln!(formatter, "Log        {log_rate}/s, commit p99 {commit_p99}, {leader}")?;
        let read_rate = self.servers.iter().fold(0.0, |sum, server| sum + server.reads_per_second);
        let [client_p99, server_p99] =
            [self.client_read_p99_ms, self.read_p99_ms].map(format_millis);
        writeln!(
            formatter,
            "Reads      {read_rate:.0}/s, p99 {client_p99} at clients, {server_p99} in servers"
        )?;
        writeln!(formatter, "Pushback   {}", self.describe_pushback())?;
        for entry in &self.overrides {
            writeln!(formatter, "Override   {entry}")?;
        }
        if !self.unreachable_nodes.is_empty() {
            writeln!(formatter, "DOWN       {}", self.unreachable_nodes.join(", "))?;
        }
        for condition in self.conditions.iter().take(MAX_CONDITIONS) {
            writeln!(formatter, "WARNING    {condition}")?;
        }
        for client in &self.clients {
            let (name, read_rate) = (&client.name, client.read_pages_per_second);
            let write_rate = format_bytes(client.write_bytes_per_second as u64);
            writeln!(formatter, "Client     {name}, {write_rate}/s, {read_rate:.0} reads/s")?;
        }
        for page in self.hot_pages.iter().take(MAX_HOT_PAGE_LINES) {
            let (page_id, rate) = (page.page_id, page.records_per_second);
            writeln!(formatter, "Hot page   {page_id}, {rate:.0} records/s")?;
        }
        for page in self.hot_read_pages.iter().take(MAX_HOT_PAGE_LINES) {
            let (page_id, rate) = (page.page_id, page.reads_per_second);
            writeln!(formatter, "Hot page   {page_id}, {rate:.0} reads/s")?;
        }
        writeln!(formatter)?;
        let titles = [
            "ID", "STATE", "READS/S", "P99", "LAG", "BOUND", "BUDGET", "REPLAY", "CPU", "MEM",
            "DISK",
        ];
        write_row(formatter, titles.map(str::to_owned))?;
        self.servers.iter().try_for_each(|server| write_row(formatter, format_cells(server)))
    }
}

impl ClusterActivity {
    fn describe_pushback(&self) -> String {
        let forecasts = self.servers.iter().filter_map(|server| server.seconds_until_pushback);
        let forecast = forecasts.reduce(f64::min).filter(|seconds| *seconds < MAX_FORECAST_SECONDS);
        match (&self.pushback, forecast) {
            (Some(pushback), _) => pushback.to_string(),
            (None, Some(seconds)) => {
                let time = humantime::format_duration(Duration::from_secs(seconds as u64));
                format!("none; starts in {time} if the lag keeps growing at this rate")
            }
            (None, None) => "none".to_owned(),
        }
    }
}

fn format_cells(server: &ServerActivity) -> [String; 11] {
    let state = match (server.is_serving, server.is_in_sync) {
        (false, _) => "recovering",
        (true, false) => "behind",
        (true, true) => "in sync",
    };
    let format_percent = |fraction: f64| format!("{:.0}%", fraction * 100.0);
    [
        server.id.to_string(),
        state.to_owned(),
        format!("{:.0}", server.reads_per_second),
        format_millis(server.read_p99_ms),
        format_bytes(server.apply_lag_bytes),
        format_percent(server.apply_lag_fraction),
        format_percent(server.replay_budget),
        format_percent(server.replay_fraction),
        format_percent(server.busy_fraction),
        format_percent(server.memory_fraction),
        format_percent(server.disk_fraction),
    ]
}

fn write_row(formatter: &mut fmt::Formatter<'_>, cells: [String; 11]) -> fmt::Result {
    for (cell, width) in cells.iter().zip([3, 11, 9, 10, 10, 6, 7, 7, 5, 5, 5]) {
        write!(formatter, "{cell:>width$}")?;
    }
    writeln!(formatter)
}

fn format_millis(millis: Option<f64>) -> String {
    millis.map_or("-".to_owned(), |millis| format!("{millis:.2} ms"))
}
