//! `surgepage postgres commits`.

use std::ops::ControlFlow;
use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::ensure;
use serde::Serialize;
use surgepage_postgres::{Lsn, RelationFile};
use surgepage_postgres_compute::{Commit, TransactionHistory};

use crate::arguments::{ClusterArguments, OutputArguments};
use crate::position_arguments::parse_time;
use crate::table::format_table;

const MAX_COMMIT_COUNT: usize = 1_000_000;

/// A line of text names this many relations.
const MAX_PRINTED_RELATIONS: usize = 6;

/// List commits with their time, transaction id, LSN and relations, to find a bad statement
///
/// A relation is TABLESPACE/DATABASE/FILE. In that database, pg_filenode_relation(0, FILE) gives
/// the name of one in the default tablespace. CHANGES counts the WAL records that change pages.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  surgepage postgres commits --cluster cluster.toml --since 15m --min-changes 1000
  surgepage postgres start --cluster cluster.toml --dir ./past --port 5434 --before-xid 7731")]
pub struct Arguments {
    #[command(flatten)]
    cluster: ClusterArguments,
    /// How long ago the list starts, or a time with its UTC offset
    #[arg(long, value_name = "DURATION|TIME", default_value = "15m", value_parser = parse_past_time)]
    since: SystemTime,
    /// The same for its end [default: the end of the log]
    #[arg(long, value_name = "DURATION|TIME", value_parser = parse_past_time)]
    until: Option<SystemTime>,
    /// Omit transactions with fewer changes
    #[arg(long, value_name = "N", default_value_t = 0)]
    min_changes: u64,
    #[command(flatten)]
    output: OutputArguments,
}

#[derive(Serialize)]
struct CommitRow {
    time: String,
    xid: u32,
    lsn: String,
    change_count: u64,
    relations: Vec<String>,
}

impl From<Commit> for CommitRow {
    fn from(Commit { time, xid, position, change_count, relations }: Commit) -> Self {
        let format_relation = |RelationFile { tablespace, database, relation, .. }| {
            format!("{tablespace}/{database}/{relation}")
        };
        Self {
            time: humantime::format_rfc3339_micros(time).to_string(),
            xid,
            lsn: Lsn(position).to_string(),
            change_count,
            relations: relations.into_iter().map(format_relation).collect(),
        }
    }
}

fn parse_past_time(text: &str) -> anyhow::Result<SystemTime> {
    match humantime::parse_duration(text) {
        Ok(age) => Ok(SystemTime::now().checked_sub(age).unwrap_or(UNIX_EPOCH)),
        Err(_) => parse_time(text),
    }
}

#[tokio::main]
pub async fn run(
    Arguments { cluster, since, until, min_changes, output }: Arguments,
) -> anyhow::Result<()> {
    let (history, mut rows) =
        (TransactionHistory::open(&cluster.load_config()?).await?, Vec::new());
    let add_commit = |commit: Commit| {
        rows.extend((commit.change_count >= min_changes).then(|| CommitRow::from(commit)));
        if rows.len() > MAX_COMMIT_COUNT {
            ControlFlow::Break(())
        } else {
            ControlFlow::Continue(())
        }
    };
    history.visit_commits((since, until), add_commit).await?;
    ensure!(
        rows.len() <= MAX_COMMIT_COUNT,
        "there are over {MAX_COMMIT_COUNT} such commits; narrow --since and --until, or set --min-changes"
    );
    output.print(&rows, |rows| {
        format_table(&["TIME", "XID", "LSN", "CHANGES", "RELATIONS"], rows.iter().map(format_row))
    })
}

fn format_row(CommitRow { time, xid, lsn, change_count, relations }: &CommitRow) -> Vec<String> {
    let (printed, others) = relations.split_at(relations.len().min(MAX_PRINTED_RELATIONS));
    let suffix =
        if others.is_empty() { String::new() } else { format!(" and {} more", others.len()) };
    vec![
        time.clone(),
        xid.to_string(),
        lsn.clone(),
        change_count.to_string(),
        printed.join(" ") + &suffix,
    ]
}
