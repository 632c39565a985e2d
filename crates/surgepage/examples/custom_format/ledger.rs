//! The log of a small ledger engine, whose pages are arrays of `i64` balances.
//!
//! A record is a transfer: the payer (`u32`), the payee (`u32`) and the amount (`u32`). A payload
//! is one or two postings: an index in the page (`u16`) and a change (`i64`).

use surgepage_format::{
    PAGE_SIZE, Page, PageId, Position, RecordError, RecordFormat, RecordSink, RecordTraits,
    RedoError,
};

const BALANCES_FILE: u128 = 1;
const BALANCES_PER_PAGE: u32 = PAGE_SIZE as u32 / 8;
const RECORD_BYTES: usize = 12;
const POSTING_BYTES: usize = 10;

pub fn encode_transfer(payer: u32, payee: u32, amount: u32) -> Vec<u8> {
    [payer, payee, amount].map(u32::to_le_bytes).concat()
}

pub fn get_page_id(account: u32) -> PageId {
    PageId::new(BALANCES_FILE, account / BALANCES_PER_PAGE)
}

pub fn read_balance(page: &[u8], account: u32) -> i64 {
    i64::from_le_bytes(page.as_chunks().0[(account % BALANCES_PER_PAGE) as usize])
}

fn encode_posting(account: u32, change: i64) -> [u8; POSTING_BYTES] {
    let mut posting = [0; POSTING_BYTES];
    posting[..2].copy_from_slice(&((account % BALANCES_PER_PAGE) as u16).to_le_bytes());
    posting[2..].copy_from_slice(&change.to_le_bytes());
    posting
}

pub struct LedgerFormat;

impl RecordFormat for LedgerFormat {
    fn split_batch(
        &self,
        start: Position,
        batch: &[u8],
        sink: &mut dyn RecordSink,
    ) -> Result<(), RecordError> {
        let (records, remainder) = batch.as_chunks::<RECORD_BYTES>();
        if !remainder.is_empty() {
            let reason = format!("a transfer has {RECORD_BYTES} bytes, not {}", remainder.len());
            return Err(RecordError { offset: batch.len() - remainder.len(), reason });
        }
        let mut position = start;
        for record in records {
            position = position + RECORD_BYTES as u64;
            let [payer, payee, amount] =
                [0, 1, 2].map(|index| u32::from_le_bytes(record.as_chunks().0[index]));
            let debit = encode_posting(payer, -i64::from(amount));
            let credit = encode_posting(payee, amount.into());
            // A page gets at most one payload at each position.
            if get_page_id(payer) == get_page_id(payee) {
                sink.push_record(get_page_id(payer), position, &[&debit, &credit]);
            } else {
                sink.push_record(get_page_id(payer), position, &[&debit]);
                sink.push_record(get_page_id(payee), position, &[&credit]);
            }
        }
        Ok(())
    }

    fn describe_record(&self, _payload: &[u8]) -> RecordTraits {
        RecordTraits { initializes_page: false, cost_nanos: 10 }
    }

    fn apply_record(
        &self,
        page_id: PageId,
        _position: Position,
        payload: &[u8],
        page: &mut Page,
    ) -> Result<(), RedoError> {
        for &[low, high, ref change @ ..] in payload.as_chunks::<POSTING_BYTES>().0 {
            let index = usize::from(u16::from_le_bytes([low, high]));
            let create_error =
                || RedoError(format!("balance {index} of {page_id} is out of range"));
            let bytes = page.as_chunks_mut().0.get_mut(index).ok_or_else(create_error)?;
            let balance = i64::from_le_bytes(*bytes).checked_add(i64::from_le_bytes(*change));
            *bytes = balance.ok_or_else(create_error)?.to_le_bytes();
        }
        Ok(())
    }
}
