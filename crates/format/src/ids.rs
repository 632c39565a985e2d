//! Log positions and page ids.

use std::fmt;
use std::num::ParseIntError;
use std::ops::Add;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

/// An offset in the log that counts record bytes only. A record's position is its end.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Position(pub u64);

impl Position {
    /// The largest position.
    pub const MAX: Self = Self(u64::MAX);

    /// Returns the log bytes from `earlier` to `self`, or 0 if `earlier` is not earlier.
    pub const fn bytes_since(self, earlier: Self) -> u64 {
        self.0.saturating_sub(earlier.0)
    }
}

impl Add<u64> for Position {
    type Output = Self;

    fn add(self, byte_count: u64) -> Self {
        Self(self.0.saturating_add(byte_count))
    }
}

impl fmt::Display for Position {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// Parses a decimal number, or two hexadecimal halves as PostgreSQL prints an LSN: `16/B374D848`.
impl FromStr for Position {
    type Err = ParseIntError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let Some((high, low)) = text.split_once('/') else { return text.parse().map(Self) };
        let parse_half = |half| u32::from_str_radix(half, 16).map(u64::from);
        Ok(Self(parse_half(high)? << 32 | parse_half(low)?))
    }
}

/// The id of a file of pages. JSON carries it as a decimal string, since it exceeds 64 bits.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
#[serde(into = "String", try_from = "String")]
pub struct FileId(pub u128);

impl fmt::Display for FileId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

impl FromStr for FileId {
    type Err = ParseIntError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        text.parse().map(Self)
    }
}

impl From<FileId> for String {
    fn from(file: FileId) -> Self {
        file.to_string()
    }
}

impl TryFrom<String> for FileId {
    type Error = ParseIntError;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        text.parse()
    }
}

/// The id of a page.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct PageId {
    /// The file that holds the page.
    pub file: FileId,
    /// The page's index in the file.
    pub block: u32,
}

impl PageId {
    /// The size of the encoding: the file id, then the block number, both little-endian.
    pub const ENCODED_BYTES: usize = 20;

    /// Creates the id of `block` in `file`.
    pub const fn new(file: u128, block: u32) -> Self {
        Self { file: FileId(file), block }
    }

    /// Encodes the id.
    #[inline]
    pub fn to_bytes(self) -> [u8; Self::ENCODED_BYTES] {
        let mut bytes = [0; Self::ENCODED_BYTES];
        bytes[..16].copy_from_slice(&self.file.0.to_le_bytes());
        bytes[16..].copy_from_slice(&self.block.to_le_bytes());
        bytes
    }

    /// Decodes an id.
    #[inline]
    pub fn from_bytes(bytes: &[u8; Self::ENCODED_BYTES]) -> Self {
        let [file @ .., b0, b1, b2, b3] = *bytes;
        Self::new(u128::from_le_bytes(file), u32::from_le_bytes([b0, b1, b2, b3]))
    }
}

impl FromStr for PageId {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        match text.split_once(':').map(|(file, block)| (file.parse(), block.parse())) {
            Some((Ok(file), Ok(block))) => Ok(Self { file, block }),
            _ => Err(format!("page {text:?} is not FILE:BLOCK, a 128-bit and a 32-bit number")),
        }
    }
}

impl fmt::Display for PageId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}:{}", self.file, self.block)
    }
}
