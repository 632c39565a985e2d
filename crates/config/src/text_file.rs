//! Reads and replaces the text files that operators manage: configuration and certificates.

use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use atomic_write_file::AtomicWriteFile;
use encoding_rs_io::DecodeReaderBytesBuilder;

/// The mode of a new file that holds no secret.
pub const PUBLIC_MODE: u32 = 0o644;

/// Reads UTF-8 text, or text in the encoding that its byte order mark names.
pub fn read_text(input: impl io::Read) -> io::Result<String> {
    io::read_to_string(
        DecodeReaderBytesBuilder::new().utf8_passthru(true).strip_bom(true).build(input),
    )
}

/// Replaces the file at `path`, or the target of that symbolic link, atomically and durably. An
/// existing file keeps its owner and mode.
pub fn write_text(path: &Path, text: &str, new_file_mode: u32) -> io::Result<()> {
    let path = if path.is_symlink() { &path.canonicalize()? } else { path };
    let mut file = AtomicWriteFile::options().mode(new_file_mode).open(path)?;
    file.write_all(text.as_bytes())?;
    file.commit()
}
