//! The native format with a higher nominal cost, so that a run's few records form long chains.

use surgepage_format::native::NativeFormat;
use surgepage_format::{
    Page, PageId, Position, RecordError, RecordFormat, RecordSink, RecordTraits, RedoError,
};

pub struct CostlyFormat {
    pub cost_nanos: u32,
}

impl RecordFormat for CostlyFormat {
    fn split_batch(
        &self,
        start: Position,
        batch: &[u8],
        sink: &mut dyn RecordSink,
    ) -> Result<(), RecordError> {
        NativeFormat::default().split_batch(start, batch, sink)
    }

    fn describe_record(&self, payload: &[u8]) -> RecordTraits {
        RecordTraits {
            cost_nanos: self.cost_nanos,
            ..NativeFormat::default().describe_record(payload)
        }
    }

    fn apply_record(
        &self,
        page_id: PageId,
        position: Position,
        payload: &[u8],
        page: &mut Page,
    ) -> Result<(), RedoError> {
        NativeFormat::default().apply_record(page_id, position, payload, page)
    }
}
