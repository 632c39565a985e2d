//! Reads and replaces the text files that operators manage: configuration and certificates.

use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use atomic_write_file::AtomicWriteFile;

/// The mode of a new file that holds no secret.
pub const PUBLIC_MODE: u32 = 0o644;

/// Reads UTF-8 text, or text in the encoding that its byte order mark names.
pub fn read_text(mut input: impl io::Read) -> io::Result<String> {
    let mut bytes = Vec::new();
    input.read_to_end(&mut bytes)?;
    let (text, encoding, has_errors) = encoding_rs::UTF_8.decode(&bytes);
    if has_errors {
        let message = format!("the text is not valid {}", encoding.name());
        return Err(io::Error::new(io::ErrorKind::InvalidData, message));
    }
    Ok(text.into_owned())
}

/// Replaces the file at `path`, or the target of that symbolic link, atomically and durably. An
/// existing file keeps its owner and mode.
pub fn write_text(path: &Path, text: &str, new_file_mode: u32) -> io::Result<()> {
    let path = if path.is_symlink() { &path.canonicalize()? } else { path };
    let mut file = AtomicWriteFile::options().mode(new_file_mode).open(path)?;
    file.write_all(text.as_bytes())?;
    file.commit()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn invalid_utf16_is_refused() {
        assert_eq!(read_text(&b"\xff\xfea\0\xfd\xff"[..]).unwrap(), "a\u{fffd}");
        assert!(read_text(&b"\xff\xfe\0\xd8a\0"[..]).is_err());
    }
}
