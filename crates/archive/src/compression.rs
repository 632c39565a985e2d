//! Compresses the bodies of objects, unless that would gain too little for its CPU time.
//!
//! See `journal/design/archive/upload-cost.md`.

use std::cell::RefCell;
use std::io::Cursor;

use bytes::Bytes;
use zstd::bulk::{Compressor, Decompressor};

/// The faster levels save a fifth of the time, and make PostgreSQL's WAL up to 85% larger.
const COMPRESSION_LEVEL: i32 = 1;

/// A frame is kept only if it saves one in this many bytes.
const MIN_SAVING_DIVISOR: usize = 16;

/// A body is compressed only if its sample saves one in this many bytes. Short matches between
/// incompressible bytes are the slowest input.
const MIN_SAMPLE_SAVING_DIVISOR: usize = 5;

/// A smaller body is compressed without a sample.
const MIN_SAMPLED_BODY_BYTES: usize = 16 << 10;

/// A sample has one in this many bytes of its body, within the two limits below.
const SAMPLE_DIVISOR: usize = 32;
const MIN_SAMPLE_BYTES: usize = 2 << 10;
const MAX_SAMPLE_BYTES: usize = 64 << 10;

/// A sample has one slice from each of this many equal parts of its body.
const SLICE_COUNT: usize = 16;

thread_local! {
    /// A new context costs as much as a small block.
    static COMPRESSOR: RefCell<Compressor<'static>> =
        RefCell::new(Compressor::new(COMPRESSION_LEVEL).expect("the level is valid"));
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

/// Appends `prefix_bytes` zeros and the Zstandard frame of `body` to `output`, and returns the
/// frame's length. If `body` is better stored as it is, `output` stays unchanged.
pub fn try_append_frame(output: &mut Vec<u8>, prefix_bytes: usize, body: &[u8]) -> Option<usize> {
    if body.len() >= MIN_SAMPLED_BODY_BYTES {
        let sample = collect_sample(body);
        let frame_bytes = append_frame(&mut Vec::new(), 0, &sample);
        if frame_bytes > sample.len() - sample.len() / MIN_SAMPLE_SAVING_DIVISOR {
            return None;
        }
    }
    let start = output.len();
    let frame_bytes = append_frame(output, prefix_bytes, body);
    // A compressed object also stores two lengths.
    if frame_bytes + 8 >= body.len() - body.len() / MIN_SAVING_DIVISOR {
        output.truncate(start);
        return None;
    }
    Some(frame_bytes)
}

/// Returns the contents of `frame`, if it is valid and has `body_bytes`.
pub fn decompress_frame(frame: &[u8], body_bytes: usize) -> Option<Bytes> {
    // The frame states its length too, so one damaged byte cannot cause a large allocation.
    if zstd::zstd_safe::get_frame_content_size(frame).ok()?? != body_bytes as u64 {
        return None;
    }
    let result =
        DECOMPRESSOR.with_borrow_mut(|decompressor| decompressor.decompress(frame, body_bytes));
    result.ok().map(Bytes::from)
}

fn append_frame(output: &mut Vec<u8>, prefix_bytes: usize, body: &[u8]) -> usize {
    let frame_start = output.len() + prefix_bytes;
    output.reserve(prefix_bytes + zstd::zstd_safe::compress_bound(body.len()));
    output.resize(frame_start, 0);
    let mut frame = Cursor::new(output);
    frame.set_position(frame_start as u64);
    COMPRESSOR
        .with_borrow_mut(|compressor| compressor.compress_to_buffer(body, &mut frame))
        .expect("the buffer has the largest size of a frame")
}

fn collect_sample(body: &[u8]) -> Vec<u8> {
    let sample_bytes = (body.len() / SAMPLE_DIVISOR).clamp(MIN_SAMPLE_BYTES, MAX_SAMPLE_BYTES);
    let (slice_bytes, part_bytes) = (sample_bytes / SLICE_COUNT, body.len() / SLICE_COUNT);
    let mut sample = Vec::with_capacity(sample_bytes);
    for (index, part) in body.chunks_exact(part_bytes).enumerate() {
        // At a constant stride, all slices could have the same offset in their pages. Multiples of
        // the golden ratio spread evenly.
        let fraction = (index as f64 * 0.618_034).fract();
        let offset = ((part_bytes - slice_bytes) as f64 * fraction) as usize;
        sample.extend_from_slice(&part[offset..offset + slice_bytes]);
    }
    sample
}

#[cfg(test)]
mod tests {
    use surgepage_format::PAGE_SIZE;

    use super::*;

    const BODY_SIZES: [usize; 4] = [MIN_SAMPLED_BODY_BYTES, 33_333, 256 << 10, 4 << 20];

    /// Returns `byte_count` bytes, which are random where `is_random` holds for their offset.
    fn build_body(byte_count: usize, is_random: impl Fn(usize) -> bool) -> Vec<u8> {
        let mut random = fastrand::Rng::with_seed(1);
        (0..byte_count).map(|offset| if is_random(offset) { random.u8(..) } else { 0 }).collect()
    }

    #[test]
    fn body_that_saves_little_is_not_compressed() {
        for byte_count in BODY_SIZES {
            for header_bytes in [0, 16] {
                let body = build_body(byte_count, |offset| offset % 130 >= header_bytes);
                let mut output = Vec::new();
                assert_eq!(try_append_frame(&mut output, 4, &body), None);
                assert_eq!(output.capacity(), 0, "the whole body was compressed");
            }
        }
    }

    #[test]
    fn half_compressible_body_is_compressed_whatever_its_layout() {
        for byte_count in BODY_SIZES {
            for period in [130, PAGE_SIZE, 2 * PAGE_SIZE, byte_count] {
                for shift in [0, period / 4, period / 2] {
                    let body =
                        build_body(byte_count, |offset| (offset + shift) % period < period / 2);
                    let mut output = vec![1];
                    let frame_bytes = try_append_frame(&mut output, 4, &body);
                    assert_eq!(
                        frame_bytes,
                        Some(output.len() - 5),
                        "{byte_count} {period} {shift}"
                    );
                    assert_eq!(decompress_frame(&output[5..], byte_count).unwrap(), body);
                }
            }
        }
    }
}
