//! `surgepage log dump`.

use std::fmt::Write as _;
use std::io::{self, BufWriter, Write};
use std::sync::Arc;

use anyhow::Context;
use serde_json::json;
use surgepage_client::Client;
use surgepage_format::{PageId, Position, RecordFormat, RecordSink, Truncation};
use surgepage_log_server::OfflineLog;
use surgepage_protocol::ReplicaId;

use crate::arguments::ClientArguments;
use crate::record_format::create_record_format;

/// Print the saved log, one line for each batch and for each of its records
#[derive(clap::Args)]
#[command(after_help = "Example:\n  surgepage log dump --cluster cluster.toml --from 4096 --json")]
pub struct Arguments {
    #[command(flatten)]
    client: ClientArguments,
    /// Start with the first batch that ends after this position [default: the oldest on a replica]
    #[arg(long, value_name = "POSITION")]
    from: Option<Position>,
    /// End with the batch that holds this position [default: the end of the log]
    #[arg(long, value_name = "POSITION")]
    to: Option<Position>,
    /// Read the data directory of this stopped replica. Its last batches may not be saved
    #[arg(long, value_name = "ID")]
    offline_replica: Option<u32>,
    /// Print one JSON object for each batch, with `start`, `end` and its `records` in hexadecimal
    #[arg(long)]
    json: bool,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let client = arguments.client.create_client()?;
    let mut printer = BatchPrinter {
        format: create_record_format(client.get_config())?,
        is_json: arguments.json,
        output: BufWriter::new(io::stdout()),
    };
    let end = arguments.to.unwrap_or(Position::MAX);
    match arguments.offline_replica {
        Some(id) => {
            let log = OfflineLog::open(client.get_config(), ReplicaId(id))?;
            dump_directory(&log, arguments.from.unwrap_or(log.get_start()), end, &mut printer)?
        }
        None => dump_cluster(&client, arguments.from, end, &mut printer).await?,
    }
    Ok(printer.output.flush()?)
}

async fn dump_cluster(
    client: &Client,
    start: Option<Position>,
    end: Position,
    printer: &mut BatchPrinter,
) -> anyhow::Result<()> {
    let end = end.min(client.get_saved_position().await?);
    let mut position = match start {
        Some(start) => start,
        None => {
            let replicas = client.get_cluster_status().await.log_replicas.into_iter();
            let statuses = replicas.filter_map(|replica| replica.status);
            let starts =
                statuses.filter(|status| !status.is_recovering).map(|status| status.trimmed);
            starts.min().context("no log replica reports its status")?
        }
    };
    let mut subscription = client.subscribe(position);
    while position < end {
        let batch = subscription.read_batch().await?;
        printer.print_batch(batch.start, &batch.records)?;
        position = batch.end;
    }
    Ok(())
}

fn dump_directory(
    log: &OfflineLog,
    mut position: Position,
    end: Position,
    printer: &mut BatchPrinter,
) -> anyhow::Result<()> {
    while position < end.min(log.get_end()) {
        for batch in log.read_entries(position)?.iter().flat_map(|entry| entry.iterate_batches()) {
            if position < batch.get_end().min(end) {
                printer.print_batch(batch.start, batch.records)?;
                position = batch.get_end();
            }
        }
    }
    Ok(())
}

struct BatchPrinter {
    format: Arc<dyn RecordFormat>,
    is_json: bool,
    output: BufWriter<io::Stdout>,
}

impl BatchPrinter {
    fn print_batch(&mut self, start: Position, records: &[u8]) -> anyhow::Result<()> {
        let end = start + records.len() as u64;
        if self.is_json {
            let line = json!({"start": start, "end": end, "records": hex::encode(records)});
            return Ok(writeln!(self.output, "{line}")?);
        }
        let mut lines = RecordLines(format!("batch {start}..{end}\n"));
        self.format.split_batch(start, records, &mut lines)?;
        Ok(self.output.write_all(lines.0.as_bytes())?)
    }
}

struct RecordLines(String);

impl RecordSink for RecordLines {
    fn push_record(&mut self, page_id: PageId, position: Position, payload_parts: &[&[u8]]) {
        let byte_count: usize = payload_parts.iter().map(|part| part.len()).sum();
        let _ = writeln!(self.0, "  {position} page {page_id}, {byte_count} bytes");
    }

    fn push_truncation(&mut self, position: Position, truncation: Truncation) {
        let Truncation { first_file, last_file, block_count } = truncation;
        let _ = writeln!(
            self.0,
            "  {position} truncate files {first_file}..={last_file} to {block_count} pages"
        );
    }
}
