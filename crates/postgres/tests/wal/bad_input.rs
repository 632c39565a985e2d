//! Seeded mutation tests: no record, payload or page may cause a panic or break the sink's rules.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use fastrand::Rng;
use surgepage_format::{
    MAX_PAGE_RECORD_BYTES, PAGE_SIZE, Page, PageId, Position, RecordFormat, RecordSink, Truncation,
};
use surgepage_postgres::PostgresFormat;
use surgepage_postgres::wal::{Frame, WalReader};
use surgepage_postgres_process::Installation;

use crate::framing::WalBuilder;
use crate::recording::{Recording, run_record_type_scripts};

const SAMPLES_PER_KIND: usize = 6;

/// Collects payloads, and asserts what [`RecordSink`] promises.
#[derive(Default)]
pub struct CheckingSink {
    pub records: Vec<(PageId, Position, Vec<u8>)>,
    pub truncations: Vec<Truncation>,
    changes: BTreeSet<(Position, PageId)>,
}

impl RecordSink for CheckingSink {
    fn push_record(&mut self, page_id: PageId, position: Position, payload_parts: &[&[u8]]) {
        let payload = payload_parts.concat();
        assert!(payload.len() <= MAX_PAGE_RECORD_BYTES);
        assert!(self.changes.last().is_none_or(|&(last_position, _)| last_position <= position));
        assert!(self.changes.insert((position, page_id)), "{page_id} changes twice at {position}");
        self.records.push((page_id, position, payload));
    }

    fn push_truncation(&mut self, _position: Position, truncation: Truncation) {
        assert!(truncation.first_file <= truncation.last_file);
        self.truncations.push(truncation);
    }
}

/// A real payload, with the page that it applies to.
struct PayloadSample {
    page_id: PageId,
    position: Position,
    payload: Vec<u8>,
    page: Box<Page>,
}

/// Keeps a uniform sample of the values of each kind.
struct Reservoir<T>(BTreeMap<Vec<u8>, (usize, Vec<T>)>);

impl<T> Reservoir<T> {
    fn offer_sample(&mut self, random: &mut Rng, kind: &[u8], create_sample: impl FnOnce() -> T) {
        let (seen_count, samples) = self.0.entry(kind.to_vec()).or_default();
        *seen_count += 1;
        if samples.len() < SAMPLES_PER_KIND {
            samples.push(create_sample());
        } else if let Some(sample) = samples.get_mut(random.usize(..*seen_count)) {
            *sample = create_sample();
        }
    }

    fn into_samples(self) -> Vec<T> {
        self.0.into_values().flat_map(|(_, samples)| samples).collect()
    }
}

/// Returns whole records and payloads of every kind.
fn collect_samples(
    installation: &Installation,
    random: &mut Rng,
) -> Result<(Vec<Vec<u8>>, Vec<PayloadSample>)> {
    let mut recording = Recording::start(installation, &["autovacuum = off"])?;
    run_record_type_scripts(&recording.primary.endpoint)?;
    for method in ["pglz", "lz4", "zstd"] {
        let script = format!("SET wal_compression = {method}; REINDEX TABLE items");
        recording.primary.endpoint.run_sql(&script)?;
    }
    recording.primary.stop()?;
    let (mut records, mut payloads) = (Reservoir(BTreeMap::new()), Reservoir(BTreeMap::new()));
    while let Some((start, batch)) = recording.wal.read_batch(0)? {
        let mut reader = WalReader::new(start, batch, None);
        if let Frame::Record { bytes, .. } = reader.read_frame(&mut Vec::new())? {
            records.offer_sample(random, &bytes[16..18], || bytes.to_vec());
        }
        let mut sink = CheckingSink::default();
        PostgresFormat.split_batch(start, batch, &mut sink)?;
        for (page_id, position, payload) in sink.records {
            payloads.offer_sample(random, &payload[..if payload[0] < 64 { 3 } else { 2 }], || {
                let page = recording.database.pages.get(&page_id).cloned();
                let page = page.unwrap_or(Box::new([0; PAGE_SIZE]));
                PayloadSample { page_id, position, payload: payload.clone(), page }
            });
        }
        recording.database.apply_batch(start, batch)?;
    }
    Ok((records.into_samples(), payloads.into_samples()))
}

/// Changes a few bytes, most of them near the ends, where headers and special spaces are.
fn mutate_bytes(random: &mut Rng, bytes: &mut [u8]) {
    for _ in 0..random.usize(1..=3).min(bytes.len()) {
        let window = bytes.len().min(8 << random.u32(..11));
        let distance = random.usize(..window);
        let index = if random.bool() { distance } else { bytes.len() - 1 - distance };
        bytes[index] = match random.u8(..4) {
            0 => 0,
            1 => 0xff,
            2 => bytes[index] ^ 1 << random.u8(..8),
            _ => random.u8(..),
        };
    }
}

/// Returns whether redo accepted the mutation of `sample`.
fn apply_mutated_payload(random: &mut Rng, sample: &PayloadSample) -> bool {
    let (mut payload, mut page) = (sample.payload.clone(), *sample.page);
    match random.u8(..8) {
        0 => payload.truncate(random.usize(..payload.len())),
        1..4 => mutate_bytes(random, &mut payload),
        4..7 => mutate_bytes(random, &mut page),
        _ => [&mut payload[..], &mut page].into_iter().for_each(|part| mutate_bytes(random, part)),
    }
    let apply_to = |page: &mut Page| {
        PostgresFormat.apply_record(sample.page_id, sample.position, &payload, page).is_ok()
    };
    let is_accepted = apply_to(&mut page);
    if is_accepted && PostgresFormat.describe_record(&payload).initializes_page {
        let mut other_page = [0xa5; PAGE_SIZE];
        assert!(apply_to(&mut other_page) && other_page == page, "payload {:?}", &payload[..3]);
    }
    PostgresFormat.finish_page(sample.page_id, &mut page);
    is_accepted
}

/// Returns whether the decoder accepted the mutation of `record`, which gets a valid CRC.
fn split_mutated_record(random: &mut Rng, record: &[u8]) -> bool {
    let mut body = record[24..].to_vec();
    mutate_bytes(random, &mut body);
    let mut builder = WalBuilder::new();
    let info = if random.u8(..8) == 0 { random.u8(..) } else { record[16] };
    builder.push_record(record[17], info, &body);
    builder.split_batch().is_ok()
}

#[test]
fn mutated_input_never_panics() -> Result<()> {
    let Some(installation) = Installation::find_for_test() else { return Ok(()) };
    let round_count = std::env::var("MUTATION_ROUNDS").map_or(Ok(500), |text| text.parse())?;
    let mut random = Rng::with_seed(1);
    let (records, payloads) = collect_samples(&installation, &mut random)?;
    assert!(records.len() > 300 && payloads.len() > 400);
    let mut counts_by_outcome = [0; 2];
    for _ in 0..round_count {
        for sample in &payloads {
            counts_by_outcome[usize::from(apply_mutated_payload(&mut random, sample))] += 1;
        }
        for record in &records {
            counts_by_outcome[usize::from(split_mutated_record(&mut random, record))] += 1;
        }
    }
    println!("refused and accepted mutations: {counts_by_outcome:?}");
    assert!(counts_by_outcome.iter().all(|&count| count > 100 * round_count));

    // A record that needs its page must fail on a missing one, and never invent it.
    for PayloadSample { page_id, position, payload, .. } in &payloads {
        let is_access_method = (9..=17).contains(&payload[0]);
        if is_access_method && !PostgresFormat.describe_record(payload).initializes_page {
            let mut page = [0; PAGE_SIZE];
            let result = PostgresFormat.apply_record(*page_id, *position, payload, &mut page);
            assert!(result.is_err() || page == [0; PAGE_SIZE], "payload {:?}", &payload[..3]);
        }
    }
    Ok(())
}
