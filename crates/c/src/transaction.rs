//! Transactions.

use std::ffi::c_void;

use surgepage_client::TransactionRun;
use surgepage_client::blocking::{BlockingClient, BoundClient};
use tokio::runtime::Runtime;

use crate::batch::Batch;
use crate::error::{Error, OK, Status, report_local_status, report_status, require_argument};
use crate::thread::run_protected;
use crate::types::{Array, CPageId, Output, PageBuffer, copy_page, write_optional_output};

struct Transaction<'a> {
    attempt: surgepage_client::Transaction,
    runtime: &'a Runtime,
    /// The records that `attempt` does not have yet. C keeps a pointer to it between calls.
    batch: *mut Batch,
}

impl Transaction<'_> {
    fn add_new_records(&self) -> Result<(), Error> {
        // SAFETY: the batch outlives the attempt, and C uses it only between the calls of this library.
        let batch = unsafe { &mut *self.batch };
        self.attempt.add_records(batch.get_records(self.attempt.get_client())?)?;
        batch.clear();
        Ok(())
    }
}

#[repr(C)]
struct Committed {
    position: u64,
    conflict_count: u32,
}

#[unsafe(no_mangle)]
extern "C" fn surgepage_run_transaction(
    client: Option<&BlockingClient>,
    function: Option<extern "C" fn(&Transaction, *mut c_void) -> Status>,
    context: *mut c_void,
    committed: Output<Committed>,
) -> Status {
    let mut function_status = OK;
    // The program's function runs on the calling thread.
    let status = report_local_status(|| {
        let BoundClient { client, runtime } = &require_argument("client", client)?.inline;
        let function = require_argument("function", function)?;
        let (mut run, mut batch) = (TransactionRun::new(client), Batch::default());
        let position = loop {
            batch.clear();
            let attempt = run_protected(|| runtime.block_on(run.start_attempt()))?;
            let transaction = Transaction { attempt, runtime, batch: &raw mut batch };
            function_status = function(&transaction, context);
            if function_status == OK {
                transaction.add_new_records()?;
            }
            let finish = run.finish_attempt(function_status == OK);
            if let Some(position) = run_protected(|| runtime.block_on(finish))? {
                break position.0;
            }
        };
        let result = Committed { position, conflict_count: run.get_conflict_count() };
        write_optional_output(committed.filter(|_| function_status == OK), result);
        Ok(())
    });
    if status == OK { function_status } else { status }
}

#[unsafe(no_mangle)]
extern "C" fn surgepage_transaction_get_page(
    transaction: Option<&Transaction>,
    page_id: CPageId,
    output: Output<PageBuffer>,
    is_present: Output<bool>,
) -> Status {
    report_status(|| {
        let transaction = require_argument("transaction", transaction)?;
        let output = require_argument("page", output)?;
        transaction.add_new_records()?;
        let page = transaction.runtime.block_on(transaction.attempt.get_page(page_id.into()))?;
        copy_page(&page, output);
        write_optional_output(is_present, page.is_some());
        Ok(())
    })
}

#[unsafe(no_mangle)]
extern "C" fn surgepage_transaction_get_pages(
    transaction: Option<&Transaction>,
    page_ids: Array<CPageId>,
    page_count: usize,
    mut pages: Array<PageBuffer>,
    mut is_present: Array<bool>,
) -> Status {
    report_status(|| {
        let transaction = require_argument("transaction", transaction)?;
        let page_ids = page_ids.convert_page_ids("page_ids", page_count)?;
        let outputs = pages.get_outputs("pages", page_count)?;
        transaction.add_new_records()?;
        let pages = transaction.runtime.block_on(transaction.attempt.get_pages(&page_ids))?;
        pages.iter().zip(outputs).for_each(|(page, output)| copy_page(page, output));
        is_present.write_optional_outputs(pages.iter().map(Option::is_some));
        Ok(())
    })
}

#[unsafe(no_mangle)]
extern "C" fn surgepage_transaction_get_batch(transaction: Option<&Transaction>) -> *mut Batch {
    transaction.map_or(std::ptr::null_mut(), |transaction| transaction.batch)
}

#[unsafe(no_mangle)]
extern "C" fn surgepage_transaction_get_position(transaction: Option<&Transaction>) -> u64 {
    transaction.map_or(0, |transaction| transaction.attempt.get_position().0)
}

#[unsafe(no_mangle)]
extern "C" fn surgepage_transaction_add_unchecked_page(
    transaction: Option<&Transaction>,
    page_id: CPageId,
) -> Status {
    report_status(|| {
        Ok(require_argument("transaction", transaction)?
            .attempt
            .add_unchecked_page(page_id.into())?)
    })
}
