//! Loading history files, valid and damaged.

use surgepage_checker::generator::{BatchSeed, Generator, GeneratorConfig};
use surgepage_checker::history::{
    Append, Batch, ChunkEncoder, Header, History, Outcome, Part, Read, Settings, encode_file_end,
    encode_file_start,
};
use surgepage_checker::{PAGE_SIZE, check_history, compute_digest};

fn load_history(contents: &[&[u8]]) -> Result<History, String> {
    let directory = tempfile::tempdir().unwrap();
    let mut paths = Vec::new();
    for (index, bytes) in contents.iter().enumerate() {
        paths.push(directory.path().join(index.to_string()));
        std::fs::write(&paths[index], bytes).unwrap();
    }
    History::load(&paths).map_err(|error| error.reason)
}

/// Returns a file with one append and a file with one read of its page.
fn encode_binary_files(seed: u64) -> [Vec<u8>; 2] {
    let generator =
        GeneratorConfig { seed, file: 1, page_count: 1, writer_count: 1, phases: Vec::new() };
    let batch = BatchSeed::Preload { first_block: 0, record_count: 1 };
    let mut bytes = Vec::new();
    Generator::new(generator.clone()).unwrap().encode_batch(batch, &mut bytes);
    let end = bytes.len() as u64;
    let header = Header { generator, settings: Settings::default(), read_back_part: Part::WHOLE };
    let mut encoders = [ChunkEncoder::default(), ChunkEncoder::default()];
    let batch = Batch::Generated(batch);
    encoders[0].push_append(Append { client: 0, sent_micros: None, start: 0, end, batch });
    encoders[1].push_read(Read {
        client: 0,
        file_index: 0,
        block: 0,
        position: end,
        answered_micros: 0,
        duration_micros: 0,
        outcome: Outcome::Page(compute_digest(&bytes[bytes.len() - PAGE_SIZE..])),
    });
    encoders.map(|mut encoder| {
        [encode_file_start(&header), encoder.take_chunk(), encode_file_end()].concat()
    })
}

#[test]
fn binary_files_of_one_run_combine() {
    let [appends, reads] = encode_binary_files(1);
    let verdict = check_history(load_history(&[&reads, &appends]).unwrap(), Part::WHOLE);
    assert!(verdict.is_correct() && verdict.reads_checked == 1, "{verdict}");
    let [_, other_reads] = encode_binary_files(2);
    assert!(load_history(&[&appends, &other_reads]).unwrap_err().contains("different run"));
}

#[test]
fn truncated_or_corrupt_binary_file_is_refused() {
    let [file, _] = encode_binary_files(1);
    for index in 1..file.len() {
        assert!(load_history(&[&file[..index]]).is_err(), "length {index}");
        let mut corrupt_file = file.clone();
        corrupt_file[index] ^= 0x40;
        assert!(load_history(&[&corrupt_file]).is_err(), "byte {index}");
    }
}

#[test]
fn json_lines_with_a_truncation_are_checked() {
    let file = format!("01{}", "00".repeat(15));
    let mut page = [0; PAGE_SIZE];
    page[0] = 0xff;
    let read = r#"{"type":"read","client":1,"file":"1","block":2,"#;
    let lines = [
        r#"{"type":"settings","log_start":0,"has_read_back":true}"#.to_owned(),
        format!(
            r#"{{"type":"append","client":0,"start":0,"end":26,"batch":"1a00{file}02000000020000ff"}}"#
        ),
        format!(
            r#"{{"type":"append","client":0,"start":26,"end":49,"batch":"1700{file}0100000006"}}"#
        ),
        String::new(),
        format!(r#"{read}"position":25,"outcome":"absent"}}"#),
        format!(r#"{read}"position":48,"outcome":{{"page":{}}}}}"#, compute_digest(&page)),
        format!(r#"{read}"position":49,"outcome":"absent"}}"#),
        format!(r#"{read}"position":50,"outcome":{{"not_yet_received":49}}}}"#),
    ];
    let text = format!("\u{feff}{}", lines.join("\r\n"));
    let check_text =
        |text: &str| check_history(load_history(&[text.as_bytes()]).unwrap(), Part::WHOLE);
    let verdict = check_text(&text);
    assert!(verdict.is_correct(), "{verdict}");
    assert_eq!((verdict.reads_checked, verdict.refusals_checked), (3, 1));
    assert_eq!(check_text(&text.replace(r#""position":25"#, r#""position":26"#)).wrong_pages, 1);
}

#[test]
fn invalid_json_line_is_named() {
    for (line, expected_text) in [
        (r#"{"type":"settings","log_begin":0}"#, "log_begin"),
        (r#"{"type":"append","client":0,"start":0,"end":1,"batch":"zz"}"#, "not hex"),
        (r#"{"type":"append","client":0,"start":0,"end":1,"batch":"00"}"#, "offset 0"),
    ] {
        let reason = load_history(&[format!("\n{line}").as_bytes()]).unwrap_err();
        assert!(reason.starts_with("line 2") && reason.contains(expected_text), "{reason}");
    }
}
