//! Tagged fields after the end of a message, through which a later release extends it.
//!
//! Each field is a tag and a length-prefixed value. This release defines no tag. It skips a field with
//! an even tag, and refuses the message if a tag is odd, because its sender depends on that field.

use crate::DecodeError;

/// Checks that `bytes` are only fields that the reader of `record` may skip.
pub(crate) fn skip_extensions(record: &'static str, mut bytes: &[u8]) -> Result<(), DecodeError> {
    while !bytes.is_empty() {
        let ((tag, _value), remainder) = postcard::take_from_bytes::<(u32, &[u8])>(bytes)
            .map_err(|error| DecodeError::Malformed { record, reason: error.to_string() })?;
        if tag % 2 == 1 {
            let part = format!("the required field {tag}");
            return Err(DecodeError::UnknownPart { record, part });
        }
        bytes = remainder;
    }
    Ok(())
}
