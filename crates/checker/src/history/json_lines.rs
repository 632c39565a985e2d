//! The JSON Lines history format of `docs/workloads.md`, for other test harnesses.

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
