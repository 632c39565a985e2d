//! Sizes as text.

use bytesize::ByteSize;

/// Formats `byte_count` with a decimal unit, such as `1.5 GB`.
pub fn format_bytes(byte_count: u64) -> String {
    ByteSize(byte_count).display().si().to_string()
}
