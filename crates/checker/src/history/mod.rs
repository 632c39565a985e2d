//! What clients sent and got back, and the two file formats that store it.

mod binary;
mod json_lines;

use std::collections::HashMap;
use std::fs::File;
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::str::FromStr;

use serde::{Deserialize, Serialize};

pub use binary::{ChunkEncoder, Header, encode_file_end, encode_file_start};

use crate::generator::{BatchSeed, Generator};

/// A history file that cannot be used.
#[derive(Debug, thiserror::Error)]
#[error("{path}: {reason}")]
pub struct HistoryError {
    /// The file.
    pub path: PathBuf,
    /// The cause.
    pub reason: String,
}

/// One of `count` equal parts of a job, written `index/count`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Part {
    /// Which part it is, from 0.
    pub index: u32,
    /// How many parts there are.
    pub count: u32,
}

impl Part {
    /// The only part of a job that is not split.
    pub const WHOLE: Self = Self { index: 0, count: 1 };

    /// Returns whether the page at `block` belongs to this part.
    #[inline]
    pub fn contains_block(self, block: u32) -> bool {
        (block / 256).checked_rem(self.count) == Some(self.index)
    }
}

impl FromStr for Part {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        text.split_once('/')
            .and_then(|(index, count)| Some((index.parse().ok()?, count.parse().ok()?)))
            .filter(|(index, count)| index < count)
            .map(|(index, count)| Self { index, count })
            .ok_or_else(|| "expected INDEX/COUNT with INDEX below COUNT, such as 0/4".to_owned())
    }
}

/// Facts about a run. Each one that is stated enables a further check.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Settings {
    /// States that the history holds every append after this position, so a gap is a violation.
    pub log_start: Option<u64>,
    /// States that every written page was read at the end, so an unread one is a violation.
    #[serde(default)]
    pub has_read_back: bool,
    /// The cluster's `history`.
    pub history_micros: Option<u64>,
    /// The cluster's `position_wait_timeout`.
    pub position_wait_timeout_micros: Option<u64>,
}

/// An append that the log service acknowledged.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Append {
    /// The writer. Its appends appear in the order of their sequence numbers.
    pub client: u32,
    /// When it was first sent.
    pub sent_micros: Option<u64>,
    /// The acknowledged start.
    pub start: u64,
    /// The acknowledged end.
    pub end: u64,
    /// Its records.
    pub batch: Batch,
}

/// The records of an append.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Batch {
    /// Records that the history's [`Generator`] makes.
    Generated(BatchSeed),
    /// Valid native records.
    Bytes(Vec<u8>),
}

/// A read of one page.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Read {
    /// The reader.
    pub client: u32,
    /// The result of [`History::intern_file`]. A binary file stores 0, for its generator's file.
    pub file_index: u32,
    /// The page's block.
    pub block: u32,
    /// The requested position.
    pub position: u64,
    /// When the answer arrived, or 0 if that is unknown.
    pub answered_micros: u64,
    /// How long the answer took.
    pub duration_micros: u32,
    /// The answer.
    pub outcome: Outcome,
}

/// The answer to a read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    /// A page with this [`crate::compute_digest`].
    Page(u32),
    /// The page is unwritten or truncated.
    Absent,
    /// The refusal of P3, with the position that the server had received.
    NotYetReceived(u64),
    /// A refusal with the oldest readable position.
    TooOld(u64),
    /// A timeout or any other error.
    Failed,
}

/// The contents of the history files of one run.
#[derive(Debug, Default)]
pub struct History {
    /// Facts about the run.
    pub settings: Settings,
    /// The parts of the pages to which [`Settings::has_read_back`] applies.
    pub read_back_parts: Vec<Part>,
    /// Makes the records of [`Batch::Generated`].
    pub generator: Option<Generator>,
    /// Every acknowledged append.
    pub appends: Vec<Append>,
    /// Every read.
    pub reads: Vec<Read>,
    pub(crate) files: Vec<u128>,
    pub(crate) file_indexes: HashMap<u128, u32>,
}

impl History {
    /// Reads binary and JSON Lines files into one history.
    pub fn load(paths: &[PathBuf]) -> Result<Self, HistoryError> {
        let mut history = Self::default();
        paths.iter().try_for_each(|path| history.add_file(path))?;
        Ok(history)
    }

    /// Adds the events of the file at `path`.
    pub fn add_file(&mut self, path: &Path) -> Result<(), HistoryError> {
        let mut read_file = || -> Result<(), Box<dyn std::error::Error>> {
            let mut input = BufReader::with_capacity(1 << 20, File::open(path)?);
            if input.fill_buf()?.starts_with(binary::MAGIC) {
                binary::read_events(input, self)
            } else {
                json_lines::read_events(input, self)
            }
        };
        read_file().map_err(|error| HistoryError { path: path.into(), reason: error.to_string() })
    }

    /// Returns the index by which a [`Read`] names `file`.
    pub fn intern_file(&mut self, file: u128) -> u32 {
        *self.file_indexes.entry(file).or_insert_with(|| {
            self.files.push(file);
            self.files.len() as u32 - 1
        })
    }

    /// Adds `append`, unless its batch is invalid.
    pub fn add_append(&mut self, append: Append) -> Result<(), String> {
        match &append.batch {
            Batch::Bytes(bytes) => {
                for record in crate::replay::parse_batch(bytes)? {
                    self.intern_file(record.file);
                }
            }
            Batch::Generated(batch) => {
                let generator = self.generator.as_ref().ok_or("the history has no generator")?;
                if let BatchSeed::Phase { phase_index, .. } = batch
                    && *phase_index as usize >= generator.get_config().phases.len()
                {
                    return Err(format!("the history has no phase {phase_index}"));
                }
            }
        }
        self.appends.push(append);
        Ok(())
    }

    fn add_settings(&mut self, settings: Settings, read_back_part: Part) -> Result<(), String> {
        let current = &mut self.settings;
        for (current_value, value) in [
            (&mut current.log_start, settings.log_start),
            (&mut current.history_micros, settings.history_micros),
            (&mut current.position_wait_timeout_micros, settings.position_wait_timeout_micros),
        ] {
            if value.is_some_and(|value| *current_value.get_or_insert(value) != value) {
                return Err(format!("{settings:?} contradicts the settings of an earlier file"));
            }
        }
        self.read_back_parts.extend(settings.has_read_back.then_some(read_back_part));
        Ok(())
    }
}
