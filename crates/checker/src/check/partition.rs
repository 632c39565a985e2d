//! Groups records and reads by page, in parallel and in bounded memory.
//!
//! Pages fall into buckets. Each pass regenerates all records, keeps those of some buckets, and
//! then sorts and checks each of these buckets.

use std::ops::Range;

use rayon::prelude::*;

use super::Verdict;
use super::page::{BUCKET_BITS, Change, Operation, PageCheck, PageKey};
use crate::generator::BatchSeed;
use crate::history::{Append, Batch, History, Part};
use crate::replay::{opcode, parse_batch};

const BUCKET_COUNT: usize = 1 << BUCKET_BITS;

/// The records that one pass holds in memory, at 40 bytes each.
const RECORDS_PER_PASS: usize = 40_000_000;

/// Into how many parallel tasks a pass divides the appends.
const TASK_COUNT: usize = 128;

/// Checks every page of `part`. The appends are sorted by position.
pub(super) fn check_pages(history: &mut History, part: Part) -> Verdict {
    history.reads.par_sort_unstable_by_key(|read| (PageKey::for_read(read), read.position));
    let history = &*history;
    let truncations = list_truncations(history);
    let record_count = history.appends.iter().map(estimate_record_count).sum::<usize>();
    let pass_count = (record_count / part.count as usize).div_ceil(RECORDS_PER_PASS).max(1);
    let buckets_per_pass = BUCKET_COUNT.div_ceil(pass_count);
    let check_pass = |first_bucket: usize| {
        let buckets = first_bucket..BUCKET_COUNT.min(first_bucket + buckets_per_pass);
        let tasks = history.appends.par_chunks(history.appends.len().div_ceil(TASK_COUNT).max(1));
        let task_outputs: Vec<Vec<Vec<Change>>> =
            tasks.map(|appends| collect_changes(history, appends, part, buckets.clone())).collect();
        let check_one_bucket = |bucket: usize| {
            let slices: Vec<&[Change]> =
                task_outputs.iter().map(|output| &output[bucket - first_bucket][..]).collect();
            check_bucket(history, bucket, slices.concat(), &truncations)
        };
        let verdicts = buckets.into_par_iter().with_max_len(1).map(check_one_bucket);
        verdicts.reduce(Verdict::default, Verdict::merge)
    };
    let first_buckets = (0..BUCKET_COUNT).step_by(buckets_per_pass);
    first_buckets.map(check_pass).fold(Verdict::default(), Verdict::merge)
}

fn estimate_record_count(append: &Append) -> usize {
    match &append.batch {
        Batch::Bytes(bytes) => bytes.len() / 64,
        Batch::Generated(
            BatchSeed::Preload { record_count, .. } | BatchSeed::Phase { record_count, .. },
        ) => (*record_count).into(),
    }
}

/// Passes every record of `append` to `visit`, in log order.
fn visit_changes<'a>(history: &History, append: &'a Append, mut visit: impl FnMut(Change<'a>)) {
    match &append.batch {
        Batch::Bytes(bytes) => {
            for record in parse_batch(bytes).expect("add_append validates batches") {
                visit(Change {
                    page: PageKey::new(history.file_indexes[&record.file], record.block),
                    position: append.start.saturating_add(record.end_offset as u64),
                    operation: Operation::Stored(record.opcode, record.operands),
                });
            }
        }
        Batch::Generated(seed) => {
            let generator = history.generator.as_ref().expect("add_append requires a generator");
            let file_index = history.file_indexes[&generator.get_config().file];
            let mut position = append.start;
            generator.visit_records(*seed, |block, record| {
                position = position.saturating_add(record.length.into());
                let page = PageKey::new(file_index, block);
                visit(Change { page, position, operation: Operation::Generated(record) });
            });
        }
    }
}

fn is_truncation(change: &Change) -> bool {
    matches!(change.operation, Operation::Stored(opcode::TRUNCATE, _))
}

/// Returns the truncations, sorted by file and block.
fn list_truncations(history: &History) -> Vec<Change<'_>> {
    let mut truncations = Vec::new();
    for append in history.appends.iter().filter(|append| matches!(append.batch, Batch::Bytes(_))) {
        visit_changes(history, append, |change| {
            truncations.extend(Some(change).filter(is_truncation))
        });
    }
    truncations.sort_by_key(|truncation| truncation.page.get_file_and_block());
    truncations
}

/// Returns the records of `appends` for each of `buckets`.
fn collect_changes<'a>(
    history: &History,
    appends: &'a [Append],
    part: Part,
    buckets: Range<usize>,
) -> Vec<Vec<Change<'a>>> {
    let mut output = vec![Vec::new(); buckets.len()];
    for append in appends {
        visit_changes(history, append, |change| {
            let bucket = change.page.get_bucket();
            if buckets.contains(&bucket)
                && part.contains_block(change.page.get_block())
                && !is_truncation(&change)
            {
                output[bucket - buckets.start].push(change);
            }
        });
    }
    output.iter_mut().for_each(Vec::shrink_to_fit);
    output
}

/// Checks every page of `bucket` that has a record or a read.
fn check_bucket<'a>(
    history: &History,
    bucket: usize,
    mut changes: Vec<Change<'a>>,
    truncations: &[Change<'a>],
) -> Verdict {
    changes.sort_by_key(|change| change.page);
    let find_first_read = |bucket| {
        history.reads.partition_point(|read| PageKey::for_read(read).get_bucket() < bucket)
    };
    let mut reads = &history.reads[find_first_read(bucket)..find_first_read(bucket + 1)];
    let mut changes = &changes[..];
    let mut verdict = Verdict { records_checked: changes.len() as u64, ..Verdict::default() };
    loop {
        let next_pages =
            [changes.first().map(|change| change.page), reads.first().map(PageKey::for_read)];
        let Some(page) = next_pages.into_iter().flatten().min() else {
            return verdict;
        };
        let page_changes = take_prefix(&mut changes, |change| change.page == page);
        let page_reads = take_prefix(&mut reads, |read| PageKey::for_read(read) == page);
        let page_truncations = find_truncations(truncations, page);
        let mut merged_changes;
        let all_changes = if page_truncations.is_empty() || page_changes.is_empty() {
            page_changes
        } else {
            merged_changes = [page_truncations, page_changes].concat();
            merged_changes.sort_by_key(|change| change.position);
            &merged_changes
        };
        PageCheck { history, page, changes: all_changes }.check_reads(page_reads, &mut verdict);
    }
}

/// Returns those of the sorted `truncations` that remove `page`.
fn find_truncations<'a, 'b>(truncations: &'b [Change<'a>], page: PageKey) -> &'b [Change<'a>] {
    let key = page.get_file_and_block();
    let start = truncations.partition_point(|change| change.page.get_file_index() < key.0);
    let end = truncations.partition_point(|change| change.page.get_file_and_block() <= key);
    &truncations[start..end]
}

fn take_prefix<'a, T>(items: &mut &'a [T], is_member: impl Fn(&T) -> bool) -> &'a [T] {
    let length = items.iter().take_while(|item| is_member(item)).count();
    items.split_off(..length).expect("the prefix is inside the slice")
}
