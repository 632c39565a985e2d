//! Appends.

use std::sync::Arc;

use surgepage_client::blocking::{BlockingClient, BoundClient};
use surgepage_client::{AppendCondition, Appended, ClientError, Position};
use tokio::runtime::Runtime;

use crate::batch::Batch;
use crate::error::{Error, Status, report_status, require_argument};
use crate::thread::free_object;
use crate::types::{Array, CPageId, Output, wait_with_timeout, write_optional_output};

struct Writer {
    writer: surgepage_client::Writer,
    runtime: Arc<Runtime>,
}

struct PendingAppend {
    pending: surgepage_client::PendingAppend,
    outcome: Option<Result<Appended, ClientError>>,
    runtime: Arc<Runtime>,
}

#[repr(C)]
struct Condition {
    unchanged_since: u64,
    read_pages: Array<CPageId>,
    read_page_count: usize,
    unchecked_pages: Array<CPageId>,
    unchecked_page_count: usize,
}

impl Condition {
    fn convert(&self) -> Result<AppendCondition, Error> {
        Ok(AppendCondition {
            unchanged_since: Position(self.unchanged_since),
            read_pages: self.read_pages.convert_page_ids("read_pages", self.read_page_count)?,
            unchecked_pages: (self.unchecked_pages)
                .convert_page_ids("unchecked_pages", self.unchecked_page_count)?,
        })
    }
}

fn submit_batch(
    writer: Option<&Writer>,
    batch: Option<&Batch>,
    condition: Option<&Condition>,
    expected_start: Option<Position>,
) -> Result<PendingAppend, Error> {
    let Writer { writer, runtime } = require_argument("writer", writer)?;
    let records = require_argument("batch", batch)?.get_records(writer.get_client())?.to_vec();
    let condition = condition.map(Condition::convert).transpose()?;
    let pending = runtime.block_on(writer.submit_if(records, expected_start, condition))?;
    Ok(PendingAppend { pending, outcome: None, runtime: runtime.clone() })
}

impl PendingAppend {
    fn wait_for_outcome(&mut self, timeout_ms: u32, output: Output<[u64; 2]>) -> Result<(), Error> {
        let Appended { start, end } = wait_with_timeout(&self.runtime, timeout_ms, async {
            match &self.outcome {
                Some(outcome) => outcome.clone(),
                None => self.outcome.insert((&mut self.pending).await).clone(),
            }
        })?;
        write_optional_output(output, [start.0, end.0]);
        Ok(())
    }
}

#[unsafe(no_mangle)]
extern "C" fn surgepage_open_writer(
    client: Option<&BlockingClient>,
    is_exclusive: bool,
    output: Output<Box<Writer>>,
) -> Status {
    report_status(|| {
        let BoundClient { client, runtime } = &require_argument("client", client)?.threaded;
        let output = require_argument("writer", output)?;
        let writer = match is_exclusive {
            true => runtime.block_on(client.open_exclusive_writer())?,
            false => runtime.block_on(client.open_writer())?,
        };
        output.write(Box::new(Writer { writer, runtime: runtime.clone() }));
        Ok(())
    })
}

#[unsafe(no_mangle)]
extern "C" fn surgepage_append(
    writer: Option<&Writer>,
    batch: Option<&Batch>,
    condition: Option<&Condition>,
    appended: Output<[u64; 2]>,
) -> Status {
    report_status(|| {
        submit_batch(writer, batch, condition, None)?.wait_for_outcome(u32::MAX, appended)
    })
}

#[unsafe(no_mangle)]
extern "C" fn surgepage_submit(
    writer: Option<&Writer>,
    batch: Option<&Batch>,
    condition: Option<&Condition>,
    expected_start: Option<&u64>,
    pending: Output<Box<PendingAppend>>,
) -> Status {
    report_status(|| {
        let (output, start) = (require_argument("pending", pending)?, expected_start.copied());
        output.write(Box::new(submit_batch(writer, batch, condition, start.map(Position))?));
        Ok(())
    })
}

#[unsafe(no_mangle)]
extern "C" fn surgepage_wait_for_append(
    pending: Option<&mut PendingAppend>,
    timeout_ms: u32,
    appended: Output<[u64; 2]>,
) -> Status {
    report_status(|| require_argument("pending", pending)?.wait_for_outcome(timeout_ms, appended))
}

#[unsafe(no_mangle)]
extern "C" fn surgepage_free_pending_append(pending: Option<Box<PendingAppend>>) {
    free_object(pending);
}

#[unsafe(no_mangle)]
extern "C" fn surgepage_close_writer(writer: Option<Box<Writer>>) -> Status {
    report_status(|| {
        let Some(Writer { writer, runtime }) = writer.map(|writer| *writer) else { return Ok(()) };
        Ok(runtime.block_on(writer.close())?)
    })
}
