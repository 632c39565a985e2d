//! Sizes in a saved configuration.

use bytesize::ByteSize;
use serde::Serializer;

/// Writes the text form of `size`, or a byte count if that form is rounded.
pub(crate) fn serialize_exact_size<S: Serializer>(
    size: &ByteSize,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    let texts = [size.display().si().to_string(), size.display().iec().to_string()];
    match texts.iter().find(|text| text.parse() == Ok(*size)) {
        Some(text) => serializer.serialize_str(&text.replace(".0 ", " ")),
        None => serializer.serialize_u64(size.as_u64()),
    }
}
