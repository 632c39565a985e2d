//! `surgepage top`.

use std::collections::VecDeque;
use std::io::{self, IsTerminal, Write};
use std::time::{Duration, Instant};

use surgepage_monitoring::top::ClusterActivity;
use surgepage_protocol::control::clients::ListClients;

use crate::arguments::{ClientArguments, OutputArguments};

/// Rates span this many intervals, because the applied position advances in steps.
const RATE_INTERVAL_COUNT: usize = 3;

const CLEAR_SCREEN: &str = "\x1b[H\x1b[J";

/// Watch rates, read latency, lag, the replay budget, hot pages and pushback until Ctrl-C
#[derive(clap::Args)]
#[command(after_help = "Example:\n  surgepage top --cluster cluster.toml")]
pub struct Arguments {
    #[command(flatten)]
    cluster: ClientArguments,
    /// The time between updates
    #[arg(long, default_value = "1s", value_parser = surgepage_protocol::duration::parse_duration)]
    interval: Duration,
    /// Exit after this many updates [default: 1, unless the output is a terminal]
    #[arg(long, short = 'n')]
    count: Option<u64>,
    #[command(flatten)]
    output: OutputArguments,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let client = arguments.cluster.create_client()?;
    let is_terminal = io::stdout().is_terminal();
    let mut statuses = VecDeque::from([(Instant::now(), client.get_cluster_status().await)]);
    for _ in 0..arguments.count.unwrap_or(if is_terminal { u64::MAX } else { 1 }) {
        tokio::time::sleep(arguments.interval).await;
        let (time, status) = (Instant::now(), client.get_cluster_status().await);
        let clients = match status.find_leader() {
            Some(leader) => {
                client.call_replica(leader.id, &ListClients {}).await.unwrap_or_default()
            }
            None => Vec::new(),
        };
        let (earlier_time, earlier_status) = &statuses[0];
        let activity =
            ClusterActivity::compute(earlier_status, &status, time - *earlier_time, clients);
        if is_terminal && !arguments.output.json {
            draw_screen(&activity)?;
        } else {
            arguments.output.print(&activity, ClusterActivity::to_string)?;
        }
        if statuses.len() == RATE_INTERVAL_COUNT {
            statuses.pop_front();
        }
        statuses.push_back((time, status));
    }
    Ok(())
}

fn draw_screen(activity: &ClusterActivity) -> io::Result<()> {
    let row_count = usize::from(rustix::termios::tcgetwinsize(io::stdout())?.ws_row);
    let text = activity.to_string();
    // A terminal of unknown size reports 0 rows.
    let lines: Vec<_> = text.lines().take(row_count.checked_sub(1).unwrap_or(usize::MAX)).collect();
    io::stdout().write_all(format!("{CLEAR_SCREEN}{}\n", lines.join("\n")).as_bytes())
}
