//! Bounds-checked, little-endian access to record and page bytes.
//!
//! Every offset that comes from a record or a page goes through this module, so that bad input
//! gives an [`InvalidField`] and never a panic.

/// A field of a record or page whose value cannot be right.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("invalid {name}: {value}")]
pub struct InvalidField {
    name: &'static str,
    value: u64,
}

pub(crate) type Result<T = ()> = std::result::Result<T, InvalidField>;

/// Returns the error for the field `name` with `value`.
#[cold]
#[inline]
pub(crate) fn reject_field<T>(name: &'static str, value: impl TryInto<u64>) -> Result<T> {
    Err(InvalidField { name, value: value.try_into().unwrap_or(u64::MAX) })
}

/// Rejects the field `name` with `value` unless `is_valid`.
#[inline(always)]
pub(crate) fn check_field(is_valid: bool, name: &'static str, value: impl TryInto<u64>) -> Result {
    if is_valid { Ok(()) } else { reject_field(name, value) }
}

const END_OFFSET: &str = "end offset of a field";

/// Access to the fields of a byte slice by offset.
pub(crate) trait Fields: AsRef<[u8]> + AsMut<[u8]> {
    #[inline(always)]
    fn get_range(&self, offset: usize, length: usize) -> Result<&[u8]> {
        let end = offset + length;
        self.as_ref().get(offset..end).map_or_else(|| reject_field(END_OFFSET, end), Ok)
    }

    #[inline(always)]
    fn get_range_mut(&mut self, offset: usize, length: usize) -> Result<&mut [u8]> {
        let end = offset + length;
        self.as_mut().get_mut(offset..end).map_or_else(|| reject_field(END_OFFSET, end), Ok)
    }

    #[inline(always)]
    fn get_tail(&self, offset: usize) -> Result<&[u8]> {
        self.as_ref().get(offset..).map_or_else(|| reject_field(END_OFFSET, offset), Ok)
    }

    #[inline(always)]
    fn read_array<const N: usize>(&self, offset: usize) -> Result<[u8; N]> {
        let mut array = [0; N];
        array.copy_from_slice(self.get_range(offset, N)?);
        Ok(array)
    }

    #[inline(always)]
    fn read_u8(&self, offset: usize) -> Result<u8> {
        self.read_array(offset).map(u8::from_le_bytes)
    }

    #[inline(always)]
    fn read_bool(&self, offset: usize) -> Result<bool> {
        Ok(self.read_u8(offset)? != 0)
    }

    #[inline(always)]
    fn read_u16(&self, offset: usize) -> Result<u16> {
        self.read_array(offset).map(u16::from_le_bytes)
    }

    #[inline(always)]
    fn read_u32(&self, offset: usize) -> Result<u32> {
        self.read_array(offset).map(u32::from_le_bytes)
    }

    #[inline(always)]
    fn write_bytes(&mut self, offset: usize, bytes: &[u8]) -> Result {
        self.get_range_mut(offset, bytes.len())?.copy_from_slice(bytes);
        Ok(())
    }

    #[inline(always)]
    fn write_u16(&mut self, offset: usize, value: u16) -> Result {
        self.write_bytes(offset, &value.to_le_bytes())
    }

    #[inline(always)]
    fn write_u32(&mut self, offset: usize, value: u32) -> Result {
        self.write_bytes(offset, &value.to_le_bytes())
    }

    /// Clears the bits `cleared` and then sets the bits `set` in the `u16` at `offset`.
    #[inline(always)]
    fn update_flags(&mut self, offset: usize, cleared: u16, set: u16) -> Result {
        self.write_u16(offset, self.read_u16(offset)? & !cleared | set)
    }

    /// Adds `delta` to the `u16` counter at `offset`.
    fn adjust_counter(&mut self, offset: usize, delta: i16) -> Result {
        let count = self.read_u16(offset)?;
        match count.checked_add_signed(delta) {
            Some(count) => self.write_u16(offset, count),
            None => reject_field("counter in the page", count),
        }
    }

    /// Moves the bytes from `start` to `end` so that they begin at `destination`.
    #[inline(always)]
    fn move_range(&mut self, start: usize, end: usize, destination: usize) -> Result {
        check_field(start <= end, "start offset of a range", start)?;
        self.get_range(start.max(destination), end - start)?;
        self.as_mut().copy_within(start..end, destination);
        Ok(())
    }
}

impl Fields for [u8] {}

/// An unaligned array of `u16`, usually item numbers.
#[derive(Clone, Copy, Default)]
pub(crate) struct U16Array<'a>(&'a [[u8; 2]]);

impl<'a> U16Array<'a> {
    pub fn new(bytes: &'a [u8]) -> Self {
        Self(bytes.as_chunks().0)
    }

    pub fn iter(self) -> impl DoubleEndedIterator<Item = u16> + ExactSizeIterator + 'a {
        self.0.iter().copied().map(u16::from_le_bytes)
    }
}

/// Reads consecutive fields. It holds the bytes that remain.
#[derive(Clone, Copy)]
pub(crate) struct Cursor<'a>(pub &'a [u8]);

impl<'a> Cursor<'a> {
    #[inline(always)]
    pub fn take_bytes(&mut self, length: usize) -> Result<&'a [u8]> {
        self.0.split_off(..length).map_or_else(|| reject_field("length of a field", length), Ok)
    }

    #[inline(always)]
    pub fn take_u8(&mut self) -> Result<u8> {
        self.take_bytes(1)?.read_u8(0)
    }

    #[inline(always)]
    pub fn take_u16(&mut self) -> Result<u16> {
        self.take_bytes(2)?.read_u16(0)
    }

    #[inline(always)]
    pub fn take_u32(&mut self) -> Result<u32> {
        self.take_bytes(4)?.read_u32(0)
    }

    #[inline(always)]
    pub fn take_u16_array(&mut self, count: impl Into<usize>) -> Result<U16Array<'a>> {
        self.take_bytes(2 * count.into()).map(U16Array::new)
    }
}

/// Stack storage for up to one page of bytes.
pub(crate) type PageBuffer = arrayvec::ArrayVec<u8, { surgepage_format::PAGE_SIZE }>;

#[inline(always)]
pub(crate) fn extend_buffer(buffer: &mut PageBuffer, bytes: &[u8]) -> Result {
    let length = buffer.len() + bytes.len();
    check_field(buffer.try_extend_from_slice(bytes).is_ok(), "length of a page's data", length)
}
