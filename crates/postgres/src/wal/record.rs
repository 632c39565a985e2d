//! Decodes a record into its block references and main data, without copying or allocating.

use arrayvec::ArrayVec;
use surgepage_format::{PAGE_SIZE, PageId};

use super::{RECORD_HEADER_BYTES, RecordType};
use crate::bytes::{Cursor, Fields, Result, check_field, reject_field};
use crate::image::{COMPRESSION_MASK, PageImage};
use crate::{Fork, RelationFile};

/// How many block references a record can have.
pub(crate) const MAX_BLOCK_REFERENCES: usize = 33;

const ID_SHORT_MAIN_DATA: u8 = 255;
const ID_LONG_MAIN_DATA: u8 = 254;
const ID_ORIGIN: u8 = 253;
const ID_TOP_LEVEL_XID: u8 = 252;

const BLOCK_HAS_IMAGE: u8 = 0x10;
const BLOCK_HAS_DATA: u8 = 0x20;
const BLOCK_IS_INITIALIZED: u8 = 0x40;
const BLOCK_HAS_SAME_RELATION: u8 = 0x80;

const IMAGE_HAS_HOLE: u8 = 0x01;
const IMAGE_IS_RESTORED: u8 = 0x02;

/// One page that a record names.
#[derive(Clone, Copy, Debug)]
pub struct BlockReference<'a> {
    /// The page's role in the record.
    pub id: u8,
    /// The fork that holds the page.
    pub file: RelationFile,
    /// The page's block number.
    pub block: u32,
    /// Whether redo builds the page from the record alone.
    pub initializes_page: bool,
    /// Whether redo restores `image`. If not, the image is for `wal_consistency_checking`.
    pub restores_image: bool,
    /// The page after the change.
    pub image: Option<PageImage<'a>>,
    /// The operands for this page.
    pub data: &'a [u8],
    image_length: u16,
    data_length: u16,
}

impl BlockReference<'_> {
    /// Returns the id of the page.
    #[inline]
    pub fn get_page_id(&self) -> PageId {
        self.file.get_page_id(self.block)
    }

    /// Decodes the header of the reference `id`. Its image bytes and data follow all the headers.
    #[inline(always)]
    fn decode_header(id: u8, cursor: &mut Cursor, previous: Option<&Self>) -> Result<Self> {
        let (flags, data_length) = (cursor.take_u8()?, cursor.take_u16()?);
        let (mut image, mut image_length, mut image_flags) = (None, 0, 0);
        if flags & BLOCK_HAS_IMAGE != 0 {
            image_length = cursor.take_u16()?;
            let hole_offset = cursor.take_u16()?;
            image_flags = cursor.take_u8()?;
            let compression = image_flags & COMPRESSION_MASK;
            let hole_length = match (image_flags & IMAGE_HAS_HOLE, compression) {
                (0, _) => 0,
                (_, 0) => (PAGE_SIZE as u16).saturating_sub(image_length),
                _ => cursor.take_u16()?,
            };
            image = Some(PageImage { compression, hole_offset, hole_length, bytes: &[] });
        }
        let Some(&fork) = Fork::ALL.get(usize::from(flags & 0x0f)) else {
            return reject_field("fork number", flags & 0x0f);
        };
        let file = match (flags & BLOCK_HAS_SAME_RELATION, previous) {
            (0, _) => take_relation(cursor)?,
            (_, Some(previous)) => previous.file,
            (_, None) => return reject_field("flags of the first block reference", flags),
        };
        Ok(Self {
            id,
            file: file.with_fork(fork),
            block: cursor.take_u32()?,
            initializes_page: flags & BLOCK_IS_INITIALIZED != 0,
            restores_image: image_flags & IMAGE_IS_RESTORED != 0,
            image,
            data: &[],
            image_length,
            data_length,
        })
    }
}

/// Decodes the most common layout, whose fields have fixed offsets: only reference 0, to the main
/// fork and without an image, and short main data. Returns the reference, and its data together
/// with the main data that follows.
#[inline(always)]
pub(crate) fn decode_common_layout(record: &[u8]) -> Option<(BlockReference<'_>, &[u8])> {
    let (headers, operands) = record.get(RECORD_HEADER_BYTES..)?.split_first_chunk::<22>()?;
    let [0, block_header @ .., ID_SHORT_MAIN_DATA, main_length] = headers else { return None };
    if block_header[0] & !(BLOCK_HAS_DATA | BLOCK_IS_INITIALIZED) != 0 {
        return None;
    }
    let block = BlockReference::decode_header(0, &mut Cursor(block_header), None).ok()?;
    let (data, main_data) = operands.split_at_checked(block.data_length.into())?;
    (main_data.len() == usize::from(*main_length))
        .then_some((BlockReference { data, ..block }, operands))
}

/// Reads a `RelFileLocator`, and returns the relation's main fork.
#[inline(always)]
pub(crate) fn take_relation(cursor: &mut Cursor) -> Result<RelationFile> {
    let bytes = cursor.take_bytes(12)?;
    Ok(RelationFile {
        tablespace: bytes.read_u32(0)?,
        database: bytes.read_u32(4)?,
        relation: bytes.read_u32(8)?,
        fork: Fork::Main,
    })
}

/// Storage for the block references of one [`Record`].
pub type BlockList<'a> = ArrayVec<BlockReference<'a>, MAX_BLOCK_REFERENCES>;

/// A decoded WAL record.
#[derive(Clone, Copy, Debug)]
pub struct Record<'a> {
    /// The resource manager and operation.
    pub record_type: RecordType,
    /// The whole `xl_info` byte.
    pub info: u8,
    /// The transaction that wrote the record.
    pub xid: u32,
    /// The operands that belong to no single page.
    pub main_data: &'a [u8],
    /// The block references, in id order.
    pub blocks: &'a [BlockReference<'a>],
}

impl<'a> Record<'a> {
    /// Combines the fixed `header` of a record with its decoded parts.
    #[inline(always)]
    pub(crate) fn from_parts(
        header: &[u8],
        blocks: &'a [BlockReference<'a>],
        main_data: &'a [u8],
    ) -> Result<Self> {
        let header = header.get_range(0, RECORD_HEADER_BYTES)?;
        let (record_type, xid) = (RecordType::from_record(header), header.read_u32(4)?);
        Ok(Self { record_type, info: header[16], xid, main_data, blocks })
    }

    /// Decodes the `bytes` of a [`super::Frame::Record`], and overwrites `blocks`.
    #[inline(always)]
    pub fn decode<'b>(bytes: &'b [u8], blocks: &'a mut BlockList<'b>) -> Result<Self> {
        let mut cursor = Cursor(bytes);
        let header = cursor.take_bytes(RECORD_HEADER_BYTES)?;
        blocks.clear();
        let (mut block_bytes, mut main_bytes) = (0, 0);
        while main_bytes == 0 && cursor.0.len() > block_bytes {
            match cursor.take_u8()? {
                ID_SHORT_MAIN_DATA => main_bytes = cursor.take_u8()?.into(),
                ID_LONG_MAIN_DATA => main_bytes = cursor.take_u32()? as usize,
                ID_ORIGIN => _ = cursor.take_u16()?,
                ID_TOP_LEVEL_XID => _ = cursor.take_u32()?,
                id => {
                    let previous = blocks.last();
                    let is_valid = usize::from(id) < MAX_BLOCK_REFERENCES
                        && previous.is_none_or(|previous| previous.id < id);
                    check_field(is_valid, "block reference id", id)?;
                    let block = BlockReference::decode_header(id, &mut cursor, previous)?;
                    block_bytes += usize::from(block.image_length) + usize::from(block.data_length);
                    blocks.push(block);
                }
            }
        }
        for block in blocks.iter_mut() {
            if let Some(image) = &mut block.image {
                image.bytes = cursor.take_bytes(block.image_length.into())?;
            }
            block.data = cursor.take_bytes(block.data_length.into())?;
        }
        check_field(cursor.0.len() == main_bytes, "main data length", main_bytes)?;
        Self::from_parts(header, blocks, cursor.0)
    }

    /// Returns the block reference `id`.
    #[inline]
    pub fn find_block(&self, id: u8) -> Option<&BlockReference<'a>> {
        self.blocks.iter().find(|block| block.id == id)
    }
}
