//! Checks a format's output against the rules of [`RecordSink`], on which page servers rely.

use crate::{
    LogTail, MAX_PAGE_RECORD_BYTES, MAX_POSITION_BYTES, PageId, Position, RECORD_OVERHEAD_BYTES,
    RecordError, RecordFormat, RecordSink, TailState, Truncation,
};

/// Calls [`RecordFormat::split_next_batch`], and checks the output by the rules of [`RecordSink`].
pub fn split_and_validate_batch(
    format: &dyn RecordFormat,
    tail: LogTail,
    start: Position,
    batch: &[u8],
    sink: &mut impl RecordSink,
) -> Result<Option<TailState>, RecordError> {
    let mut validator = Validator {
        sink,
        start,
        end: start + batch.len() as u64,
        position: start + 1,
        position_bytes: 0,
        last_page_id: None,
        page_ids: Vec::new(),
        truncations: Vec::new(),
        error: None,
    };
    let state = format.split_next_batch(tail, start, batch, &mut validator)?;
    validator.finish_position();
    validator.error.map_or(Ok(state), Err)
}

struct Validator<'a, Sink> {
    sink: &'a mut Sink,
    start: Position,
    end: Position,
    /// The position of `page_ids` and `truncations`.
    position: Position,
    /// What the records at `position` count towards [`MAX_POSITION_BYTES`].
    position_bytes: usize,
    /// The newest page at `position`. Most positions have one page, and never use `page_ids`.
    last_page_id: Option<PageId>,
    page_ids: Vec<PageId>,
    truncations: Vec<Truncation>,
    error: Option<RecordError>,
}

impl<Sink> Validator<'_, Sink> {
    #[cold]
    fn record_error(&mut self, reason: String) {
        let offset = self.position.bytes_since(self.start) as usize - 1;
        self.error.get_or_insert(RecordError { offset, reason });
    }

    #[inline(never)]
    fn check_record(&mut self, page_id: PageId, position: Position, payload_parts: &[&[u8]]) {
        self.advance_position(position);
        self.page_ids.extend(self.last_page_id.take());
        let byte_count: usize = payload_parts.iter().map(|part| part.len()).sum();
        if byte_count > MAX_PAGE_RECORD_BYTES {
            self.record_error(format!(
                "the payload for page {page_id} has {byte_count} bytes; the limit is \
                 {MAX_PAGE_RECORD_BYTES}"
            ));
        }
        self.position_bytes += byte_count + RECORD_OVERHEAD_BYTES;
        if self.position_bytes > MAX_POSITION_BYTES && self.error.is_none() {
            self.record_error(format!(
                "the page records at position {position} exceed {MAX_POSITION_BYTES} bytes, with \
                 {RECORD_OVERHEAD_BYTES} for each besides its payload; give them several positions"
            ));
        }
    }

    #[inline]
    fn advance_position(&mut self, position: Position) {
        let range = self.position..=self.end;
        if !range.contains(&position) {
            let (min, max) = range.into_inner();
            self.record_error(format!(
                "split_batch gave position {position}, outside {min}..={max}"
            ));
        } else if position != self.position {
            self.finish_position();
            (self.position, self.position_bytes) = (position, 0);
        }
    }

    #[inline]
    fn finish_position(&mut self) {
        self.page_ids.extend(self.last_page_id.take());
        if self.page_ids.len() + self.truncations.len() > 1
            && let Some(page_id) = self.find_repeated_page()
        {
            let position = self.position;
            self.record_error(format!(
                "split_batch changes page {page_id} twice at position {position}"
            ));
        }
        self.page_ids.clear();
        self.truncations.clear();
    }

    fn find_repeated_page(&mut self) -> Option<PageId> {
        self.page_ids.sort_unstable();
        let page_ids = &self.page_ids;
        let find_removed_page = |truncation: &Truncation| {
            let start = page_ids.partition_point(|id| id.file < truncation.first_file);
            let ids = page_ids[start..].iter().take_while(|id| id.file <= truncation.last_file);
            ids.copied().find(|id| truncation.removes_page(*id))
        };
        let duplicate = page_ids.windows(2).find(|pair| pair[0] == pair[1]).map(|pair| pair[0]);
        duplicate.or_else(|| self.truncations.iter().find_map(find_removed_page))
    }
}

impl<Sink: RecordSink> RecordSink for Validator<'_, Sink> {
    fn push_record(&mut self, page_id: PageId, position: Position, payload_parts: &[&[u8]]) {
        let is_trivially_valid = self.position < position
            && position <= self.end
            && self.page_ids.is_empty()
            && self.truncations.is_empty()
            && matches!(payload_parts, [payload] if payload.len() <= MAX_PAGE_RECORD_BYTES);
        if is_trivially_valid {
            self.position = position;
            self.position_bytes = payload_parts[0].len() + RECORD_OVERHEAD_BYTES;
        } else {
            self.check_record(page_id, position, payload_parts);
        }
        self.last_page_id = Some(page_id);
        self.sink.push_record(page_id, position, payload_parts);
    }

    fn push_truncation(&mut self, position: Position, truncation: Truncation) {
        self.advance_position(position);
        self.truncations.push(truncation);
        let Truncation { first_file, last_file, .. } = truncation;
        if first_file > last_file {
            self.record_error(format!(
                "a truncation has first_file {first_file}, above its last_file {last_file}"
            ));
        }
        self.sink.push_truncation(position, truncation);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Page, RecordTraits, RedoError};

    /// Each byte is one position, with as many records of 64 KiB as its value.
    struct WideFormat;

    impl RecordFormat for WideFormat {
        fn split_batch(
            &self,
            start: Position,
            batch: &[u8],
            sink: &mut dyn RecordSink,
        ) -> Result<(), RecordError> {
            let payload = vec![0; (64 << 10) - RECORD_OVERHEAD_BYTES];
            for (offset, record_count) in (1..).zip(batch) {
                for block in 0..u32::from(*record_count) {
                    sink.push_record(PageId::new(1, block), start + offset, &[&payload]);
                }
            }
            Ok(())
        }

        fn describe_record(&self, _: &[u8]) -> RecordTraits {
            unreachable!("validation describes no record")
        }

        fn apply_record(
            &self,
            _: PageId,
            _: Position,
            _: &[u8],
            _: &mut Page,
        ) -> Result<(), RedoError> {
            unreachable!("validation applies no record")
        }
    }

    struct DiscardingSink;

    impl RecordSink for DiscardingSink {
        fn push_record(&mut self, _: PageId, _: Position, _: &[&[u8]]) {}
        fn push_truncation(&mut self, _: Position, _: Truncation) {}
    }

    #[test]
    fn position_whose_records_exceed_the_limit_is_refused() {
        let validate_batch = |batch: &[u8]| {
            split_and_validate_batch(
                &WideFormat,
                LogTail::Empty,
                Position(0),
                batch,
                &mut DiscardingSink,
            )
        };
        validate_batch(&[64, 64, 1, 1, 64]).unwrap();
        let error = validate_batch(&[64, 1, 65]).unwrap_err();
        assert!(error.reason.contains("at position 3 exceed 4194304 bytes"), "{error}");
    }
}
