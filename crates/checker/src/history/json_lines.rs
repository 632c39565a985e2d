//! The JSON Lines history format of `docs/workloads.md`, for other test harnesses.
//!
//! Resolve an append with an unknown outcome first, by a retry with the same sequence number.
//!
//! | Type | Field | Meaning |
//! |---|---|---|
//! | `append` | `client`, `start`, `end` | The writer, as a number, and the acknowledged positions. |
//! | | `batch` | The native records, in hex. |
//! | | `sent_micros` | Optional: when it was first sent. |
//! | `read` | `client`, `file`, `block`, `position` | The request. `file` is a decimal string. |
//! | | `outcome` | `{"page": CRC-32C of the page}`, `"absent"`, `{"not_yet_received": received}`, `{"too_old": oldest readable}` or `"failed"`. |
//! | | `answered_micros`, `duration_micros` | Optional: when the answer arrived, and how long it took. Clocks must agree within 250 ms. |
//! | `settings` | `log_start` | Optional: the history holds every append after this position. It enables the checks for gaps and for pages past the log's end. |
//! | | `has_read_back` | Optional: every written page was read at the end, so an unread one counts as lost. |
//! | | `history_micros`, `position_wait_timeout_micros` | Optional: the cluster's settings, against which refusals are checked. |

use std::error::Error;
use std::io::BufRead;

use serde::Deserialize;

use super::{Append, Batch, History, Outcome, Part, Read, Settings};

#[derive(Deserialize)]
#[serde(tag = "type", rename_all = "snake_case", deny_unknown_fields)]
enum Line {
    Settings(Settings),
    Append {
        client: u32,
        sent_micros: Option<u64>,
        start: u64,
        end: u64,
        batch: String,
    },
    Read {
        client: u32,
        file: String,
        block: u32,
        position: u64,
        #[serde(default)]
        answered_micros: u64,
        #[serde(default)]
        duration_micros: u32,
        outcome: Outcome,
    },
}

pub(super) fn read_events(
    input: impl BufRead,
    history: &mut History,
) -> Result<(), Box<dyn Error>> {
    for (line_number, line) in (1u64..).zip(input.lines()) {
        line.map_err(Box::from)
            .and_then(|text| add_line(text.trim_start_matches('\u{feff}').trim(), history))
            .map_err(|error| format!("line {line_number}: {error}"))?;
    }
    Ok(())
}

fn add_line(text: &str, history: &mut History) -> Result<(), Box<dyn Error>> {
    if text.is_empty() {
        return Ok(());
    }
    match serde_json::from_str(text)? {
        Line::Settings(settings) => history.add_settings(settings, Part::WHOLE)?,
        Line::Append { client, sent_micros, start, end, batch } => {
            let bytes = hex::decode(batch).map_err(|error| format!("batch is not hex: {error}"))?;
            let batch = Batch::Bytes(bytes);
            history.add_append(Append { client, sent_micros, start, end, batch })?;
        }
        Line::Read { client, file, block, position, answered_micros, duration_micros, outcome } => {
            let file = file.parse().map_err(|error| format!("file {file:?}: {error}"))?;
            let file_index = history.intern_file(file);
            history.reads.push(Read {
                client,
                file_index,
                block,
                position,
                answered_micros,
                duration_micros,
                outcome,
            });
        }
    }
    Ok(())
}
