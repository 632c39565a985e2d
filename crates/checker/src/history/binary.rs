//! The binary history format, which `bench` writes.
//!
//! A file is the magic, a `u32` version and chunks. A chunk is a `u32` payload length, the
//! payload's CRC-32C and the payload, in postcard encoding. The first payload is a [`Header`], the
//! others are events, and an empty one ends the file.

use std::error::Error;
use std::io::{self, Read as _};

use serde::{Deserialize, Serialize};

use super::{Append, History, Part, Read, Settings};
use crate::compute_digest;
use crate::generator::{Generator, GeneratorConfig};

pub(super) const MAGIC: &[u8; 8] = b"SURGEHIS";
const VERSION: u32 = 1;
const CHUNK_HEADER_BYTES: usize = 8;

/// The first chunk of a file.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Header {
    /// The same in every file of one run.
    pub generator: GeneratorConfig,
    /// Facts about the run.
    pub settings: Settings,
    /// The pages to which [`Settings::has_read_back`] applies.
    pub read_back_part: Part,
}

#[derive(Serialize, Deserialize)]
enum Event {
    Append(Append),
    Read(Read),
}

/// Collects events into a chunk.
#[derive(Debug, Default)]
pub struct ChunkEncoder {
    payload: Vec<u8>,
}

impl ChunkEncoder {
    /// Adds an append.
    pub fn push_append(&mut self, append: Append) {
        self.push_value(&Event::Append(append));
    }

    /// Adds a read.
    pub fn push_read(&mut self, read: Read) {
        self.push_value(&Event::Read(read));
    }

    fn push_value(&mut self, value: &impl Serialize) {
        postcard::to_io(value, &mut self.payload).expect("history types serialize to memory");
    }

    /// Returns the size of the events since the last chunk.
    pub fn get_pending_bytes(&self) -> usize {
        self.payload.len()
    }

    /// Returns the events since the last call as a chunk, or no bytes if there are none.
    pub fn take_chunk(&mut self) -> Vec<u8> {
        if self.payload.is_empty() {
            return Vec::new();
        }
        let length = (self.payload.len() as u32).to_le_bytes();
        let checksum = compute_digest(&self.payload).to_le_bytes();
        let chunk = [&length[..], &checksum, &self.payload].concat();
        self.payload.clear();
        chunk
    }
}

/// Returns the bytes of a file before its first chunk of events.
pub fn encode_file_start(header: &Header) -> Vec<u8> {
    let mut encoder = ChunkEncoder::default();
    encoder.push_value(header);
    [&MAGIC[..], &VERSION.to_le_bytes(), &encoder.take_chunk()].concat()
}

/// Returns the bytes of a file after its last chunk of events.
pub fn encode_file_end() -> Vec<u8> {
    vec![0; CHUNK_HEADER_BYTES]
}

pub(super) fn read_events(
    mut input: impl io::BufRead,
    history: &mut History,
) -> Result<(), Box<dyn Error>> {
    input.consume(MAGIC.len());
    let version = read_u32(&mut input)?;
    if version != VERSION {
        return Err(format!("the file has version {version}; this release reads {VERSION}").into());
    }
    let header: Header = postcard::from_bytes(&read_chunk(&mut input)?)?;
    let file_index = history.intern_file(header.generator.file);
    match &history.generator {
        None => history.generator = Some(Generator::new(header.generator)?),
        Some(generator) if *generator.get_config() == header.generator => {}
        Some(_) => return Err("the file belongs to a different run than the earlier files".into()),
    }
    history.add_settings(header.settings, header.read_back_part)?;
    loop {
        let payload = read_chunk(&mut input)?;
        if payload.is_empty() {
            let is_at_end = input.fill_buf()?.is_empty();
            return if is_at_end { Ok(()) } else { Err("data follows the final chunk".into()) };
        }
        let mut remainder = &payload[..];
        while !remainder.is_empty() {
            let event;
            (event, remainder) = postcard::take_from_bytes(remainder)?;
            match event {
                Event::Append(append) => history.add_append(append)?,
                Event::Read(read) => history.reads.push(Read { file_index, ..read }),
            }
        }
    }
}

fn read_chunk(input: &mut impl io::Read) -> Result<Vec<u8>, Box<dyn Error>> {
    let (length, checksum) = (read_u32(input)?, read_u32(input)?);
    let payload = read_bytes(input, length)?;
    if compute_digest(&payload) != checksum {
        return Err("a chunk fails its checksum".into());
    }
    Ok(payload)
}

fn read_u32(input: &mut impl io::Read) -> Result<u32, Box<dyn Error>> {
    Ok(u32::from_le_bytes(read_bytes(input, 4)?[..].try_into()?))
}

fn read_bytes(input: &mut impl io::Read, length: u32) -> Result<Vec<u8>, Box<dyn Error>> {
    let mut bytes = Vec::new();
    if input.take(length.into()).read_to_end(&mut bytes)? < length as usize {
        return Err("the file is truncated".into());
    }
    Ok(bytes)
}
