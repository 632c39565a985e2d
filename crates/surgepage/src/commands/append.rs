//! `surgepage append`.

use std::fs::File;
use std::io::{self, Read};
use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use serde::Deserialize;
use surgepage_client::ClientError;
use surgepage_config::read_text;
use surgepage_format::native::{Operation, encode_record};
use surgepage_format::{PAGE_SIZE, PageId, Position};
use surgepage_protocol::ServiceError;
use surgepage_protocol::message::{MAX_BATCH_BYTES, check_batch_size};

use crate::arguments::{ClientArguments, OutputArguments};
use crate::exit_status::UsageError;

/// JSON takes at most six characters for a byte.
const MAX_RECORDS_FILE_BYTES: usize = 8 * MAX_BATCH_BYTES;

const EXAMPLES: &str = r#"Examples:
  surgepage append --cluster dev/cluster.toml --page 1:0 --offset 16 --text hello
  surgepage append --cluster dev/cluster.toml --page 1:1 --operation insert --key 7 --hex c0ffee
  echo '{"page": "1:2", "text": "hello"}' | surgepage append --cluster dev/cluster.toml --records -"#;

/// Save one atomic batch of records, and print its positions
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
#[command(group = clap::ArgGroup::new("input").args(["page", "records", "batch"]).required(true))]
pub struct Arguments {
    #[command(flatten)]
    client: ClientArguments,
    #[command(flatten)]
    record: RecordDescription,
    /// JSON Lines with one record each, whose keys are the options above; - is standard input
    #[arg(long, value_name = "FILE", conflicts_with = "RecordDescription")]
    records: Option<PathBuf>,
    /// Encoded records in the cluster's format; - is standard input
    #[arg(long, value_name = "FILE", conflicts_with = "RecordDescription")]
    batch: Option<PathBuf>,
    /// Save the batch only if the log ends at this position
    #[arg(long, value_name = "POSITION")]
    expected_start: Option<Position>,
    #[command(flatten)]
    output: OutputArguments,
}

#[derive(clap::Args, Deserialize)]
#[serde(deny_unknown_fields)]
struct RecordDescription {
    /// The page of a single native record
    #[arg(long, value_name = "FILE:BLOCK")]
    page: Option<String>,
    /// What the record does [default: write]
    #[arg(long)]
    operation: Option<OperationKind>,
    /// The first byte that a write changes [default: 0]
    #[arg(long)]
    offset: Option<u16>,
    /// The key of an insert or a delete
    #[arg(long)]
    key: Option<u64>,
    /// The data, as UTF-8 text
    #[arg(long, allow_hyphen_values = true)]
    text: Option<String>,
    /// The data, in hexadecimal
    #[arg(long)]
    hex: Option<String>,
    /// A file that holds the data (not in --records); - is standard input
    #[arg(long, value_name = "FILE")]
    #[serde(skip)]
    data_file: Option<PathBuf>,
}

#[derive(Clone, Copy, clap::ValueEnum, Deserialize)]
#[serde(rename_all = "kebab-case")]
enum OperationKind {
    Write,
    Image,
    Insert,
    InsertOrSplit,
    Delete,
    Truncate,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let client = arguments.client.create_client()?;
    let record_format = &client.get_config().record_format;
    ensure!(
        arguments.batch.is_some() || record_format == "native",
        UsageError(format!("record_format is {record_format:?}, which takes only --batch"))
    );
    let batch = arguments.build_batch().map_err(|error| UsageError(format!("{error:#}")))?;
    let writer = client.open_writer().await.context("nothing was saved")?;
    let pending = writer.submit(batch, arguments.expected_start).await?;
    let timeout = client.get_timeout();
    let result = tokio::time::timeout(timeout, pending).await.ok().with_context(|| {
        format!("no acknowledgement within --timeout {timeout:?}; the batch may have been saved")
    })?;
    // The outcome stands whether or not the session closes.
    let _ = writer.close().await;
    let appended = result.map_err(|error| match error {
        ClientError::Service(ServiceError::Invalid { .. }) => UsageError(error.to_string()).into(),
        error => anyhow::Error::from(error),
    })?;
    let byte_count = appended.end.bytes_since(appended.start);
    let text = format!("saved {byte_count} bytes at position {}", appended.end);
    // After a failure status, a script would append the batch again.
    if let Err(error) = arguments.output.print(&appended, |_| text.clone()) {
        eprintln!("{text}, but cannot print the result: {error}");
    }
    Ok(())
}

impl Arguments {
    fn build_batch(&self) -> anyhow::Result<Vec<u8>> {
        let mut batch = Vec::new();
        if let Some(path) = &self.batch {
            batch = read_input(path, MAX_BATCH_BYTES)?;
        } else if let Some(path) = &self.records {
            let bytes = read_input(path, MAX_RECORDS_FILE_BYTES)?;
            batch = encode_records(&bytes).with_context(|| path.display().to_string())?;
        } else {
            self.record.encode(&mut batch)?;
        }
        check_batch_size(batch.len())?;
        Ok(batch)
    }
}

/// Encodes a sequence of JSON objects. An error names the line.
fn encode_records(json: &[u8]) -> anyhow::Result<Vec<u8>> {
    let (text, mut batch) = (read_text(json)?, Vec::new());
    let mut records = serde_json::Deserializer::from_str(&text).into_iter::<RecordDescription>();
    while let Some(record) = records.next() {
        let count_lines = || text[..records.byte_offset()].lines().count();
        record?.encode(&mut batch).with_context(|| format!("line {}", count_lines()))?;
    }
    Ok(batch)
}

impl RecordDescription {
    fn encode(&self, batch: &mut Vec<u8>) -> anyhow::Result<()> {
        use OperationKind as Kind;
        let page_id = self.page.as_ref().context("page is required")?;
        let page_id: PageId = page_id.parse().map_err(anyhow::Error::msg)?;
        let data = self.load_data()?;
        let kind = self.operation.unwrap_or(Kind::Write);
        let operation = match (kind, self.offset, self.key, data.as_deref()) {
            (Kind::Write, offset, None, Some(data)) => {
                Operation::Write { offset: offset.unwrap_or(0), data }
            }
            (Kind::Image, None, None, Some(data)) => {
                Operation::Image(data.try_into().ok().with_context(|| {
                    format!("the image has {} bytes instead of {PAGE_SIZE}", data.len())
                })?)
            }
            (Kind::Insert, None, Some(key), Some(value)) => Operation::Insert { key, value },
            (Kind::InsertOrSplit, None, Some(key), Some(value)) => {
                Operation::InsertOrSplit { key, value }
            }
            (Kind::Delete, None, Some(key), None) => Operation::Delete { key },
            (Kind::Truncate, None, None, None) => Operation::Truncate,
            (Kind::Write, ..) => bail!("a write takes data (text or hex) and an optional offset"),
            (Kind::Image, ..) => bail!("an image takes data (text or hex) and nothing else"),
            (Kind::Insert | Kind::InsertOrSplit, ..) => {
                bail!("an insert takes a key and data (text or hex)")
            }
            (Kind::Delete, ..) => bail!("a delete takes a key and nothing else"),
            (Kind::Truncate, ..) => bail!("a truncate takes only a page"),
        };
        encode_record(batch, page_id, operation).map_err(|error| anyhow::Error::msg(error.reason))
    }

    fn load_data(&self) -> anyhow::Result<Option<Vec<u8>>> {
        Ok(match (&self.text, &self.hex, &self.data_file) {
            (None, None, None) => None,
            (Some(text), None, None) => Some(text.clone().into_bytes()),
            (None, Some(digits), None) => Some(hex::decode(digits).context("hex is invalid")?),
            (None, None, Some(path)) => Some(read_input(path, PAGE_SIZE)?),
            _ => bail!("only one of text, hex and data-file may be given"),
        })
    }
}

fn read_input(path: &Path, max_bytes: usize) -> anyhow::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    let mut read_all =
        |input: &mut dyn Read| input.take(max_bytes as u64 + 1).read_to_end(&mut bytes);
    let result = match path.to_str() {
        Some("-") => read_all(&mut io::stdin()),
        _ => File::open(path).and_then(|mut file| read_all(&mut file)),
    };
    let byte_count = result.with_context(|| format!("cannot read {}", path.display()))?;
    ensure!(byte_count <= max_bytes, "{} is above the limit of {max_bytes} bytes", path.display());
    Ok(bytes)
}
