//! Represents any path as a string, in which form snapshots and log patterns store it.
//!
//! A byte that is not UTF-8 becomes a private-use character. So does each byte of such a character
//! in the path itself, which keeps the encoding reversible.

use std::ffi::OsString;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::path::{Path, PathBuf};

/// The character for the byte 0. Only bytes from 0x80 on are escaped.
const ESCAPE_BASE: u32 = 0x10_ff00;

/// Returns the string that [`decode_path`] turns into `path`.
pub fn encode_path(path: &Path) -> String {
    let escape_byte = |byte: u8| char::from_u32(ESCAPE_BASE + u32::from(byte));
    let mut text = String::with_capacity(path.as_os_str().len());
    for chunk in path.as_os_str().as_bytes().utf8_chunks() {
        for character in chunk.valid().chars() {
            match find_escaped_byte(character) {
                Some(_) => text.extend(character.to_string().bytes().filter_map(escape_byte)),
                None => text.push(character),
            }
        }
        text.extend(chunk.invalid().iter().copied().filter_map(escape_byte));
    }
    text
}

/// Reverses [`encode_path`].
pub fn decode_path(text: &str) -> PathBuf {
    let mut bytes = Vec::with_capacity(text.len());
    for character in text.chars() {
        match find_escaped_byte(character) {
            Some(byte) => bytes.push(byte),
            None => bytes.extend(character.encode_utf8(&mut [0; 4]).bytes()),
        }
    }
    OsString::from_vec(bytes).into()
}

fn find_escaped_byte(character: char) -> Option<u8> {
    let offset = u32::from(character).checked_sub(ESCAPE_BASE)?;
    u8::try_from(offset).ok().filter(|byte| !byte.is_ascii())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn encoding_is_reversible_and_keeps_ordinary_names() {
        let parts: [&[u8]; 6] =
            [b"a/", "é".as_bytes(), b"\xe9", b"\xf4\x8f", b"\xbf", "\u{10ffe9}".as_bytes()];
        for index in 0..parts.len().pow(4) {
            let select_part = |digit| parts[index / parts.len().pow(digit) % parts.len()];
            let path = OsString::from_vec([0, 1, 2, 3].map(select_part).concat());
            assert_eq!(decode_path(&encode_path(path.as_ref())).into_os_string(), path);
        }
        assert_eq!(encode_path("a/é.txt".as_ref()), "a/é.txt");
        assert_eq!(decode_path("\u{10ff2f}"), Path::new("\u{10ff2f}"), "no escape is a slash");
    }
}
