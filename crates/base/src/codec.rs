//! Metadata is encoded with postcard, whose wire format is specified and stable.
//!
//! postcard is positional: the order of a record's fields and variants is part of its format.

use std::cmp::Ordering;

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::ErrorCode;
use crate::extension::skip_extensions;
use crate::metered::Meter;

/// Bytes that are not a valid encoding of the expected record.
#[derive(Debug, thiserror::Error)]
pub enum DecodeError {
    /// The leading version byte is not one that this release reads.
    #[error("{record} has format version {actual}, but this release reads version {expected}")]
    UnsupportedVersion {
        /// The name of the record type.
        record: &'static str,
        /// The version that this release writes.
        expected: u8,
        /// The version that was read.
        actual: u8,
    },
    /// The bytes are truncated, have an invalid value or continue past the record.
    #[error("{record} cannot be decoded: {reason}")]
    Malformed {
        /// The name of the record type.
        record: &'static str,
        /// What the decoder found.
        reason: String,
    },
    /// A message has a variant or a required field that a later release has added.
    #[error("the {record} has {part}, which release {} does not know", env!("CARGO_PKG_VERSION"))]
    UnknownPart {
        /// The name of the message type.
        record: &'static str,
        /// What the decoder found.
        part: String,
    },
    /// The decoded value needs more memory than the reader allows.
    #[error("the decoded {record} exceeds the limit of {max_size} bytes of memory")]
    TooLarge {
        /// The name of the record type.
        record: &'static str,
        /// The limit.
        max_size: usize,
    },
}

impl DecodeError {
    /// Returns the error for a record of type `R` with the format version `actual`.
    pub fn from_unsupported_version<R: Record>(actual: u8) -> Self {
        Self::UnsupportedVersion { record: R::NAME, expected: R::FORMAT_VERSION, actual }
    }

    /// Returns the class of this error.
    pub fn get_code(&self) -> ErrorCode {
        match self {
            Self::UnsupportedVersion { .. } | Self::UnknownPart { .. } => {
                ErrorCode::UnsupportedFormat
            }
            Self::TooLarge { .. } => ErrorCode::Limit,
            Self::Malformed { .. } => ErrorCode::Corrupt,
        }
    }
}

/// A persisted or transmitted value, encoded as one version byte and its postcard encoding.
pub trait Record: Serialize + DeserializeOwned {
    /// The name of the record type in error messages.
    const NAME: &'static str;
    /// The format version that this release writes.
    const FORMAT_VERSION: u8;
    /// Whether the record is a message, which is decoded as by [`decode_message`].
    const IS_MESSAGE: bool = false;

    /// Returns the versioned encoding.
    fn to_record(&self) -> Vec<u8> {
        encode(&(Self::FORMAT_VERSION, self))
    }

    /// Decodes the result of [`Record::to_record`] in this or an earlier release.
    fn from_record(bytes: &[u8]) -> Result<Self, DecodeError> {
        let (version, body) = split_version::<Self>(bytes)?;
        match version.cmp(&Self::FORMAT_VERSION) {
            Ordering::Less => Self::decode_older_version(version, body),
            Ordering::Equal if Self::IS_MESSAGE => decode_message(Self::NAME, body),
            Ordering::Equal => decode(Self::NAME, body),
            Ordering::Greater => Err(DecodeError::from_unsupported_version::<Self>(version)),
        }
    }

    /// Decodes untrusted bytes of the current version to a value of at most `max_size` bytes of
    /// memory. Also returns the value's size.
    fn from_record_within(bytes: &[u8], max_size: usize) -> Result<(Self, usize), DecodeError> {
        let (version, body) = split_version::<Self>(bytes)?;
        if version != Self::FORMAT_VERSION {
            return Err(DecodeError::from_unsupported_version::<Self>(version));
        }
        decode_within(Self::NAME, body, max_size, Self::IS_MESSAGE)
    }

    /// Decodes the bytes that an earlier release wrote after the version byte. A stored record
    /// whose [`Record::FORMAT_VERSION`] is above 1 must override it.
    fn decode_older_version(version: u8, _body: &[u8]) -> Result<Self, DecodeError> {
        Err(DecodeError::from_unsupported_version::<Self>(version))
    }
}

fn split_version<R: Record>(bytes: &[u8]) -> Result<(u8, &[u8]), DecodeError> {
    let parts = bytes.split_first().map(|(&version, body)| (version, body));
    parts.ok_or_else(|| DecodeError::Malformed { record: R::NAME, reason: "no bytes".into() })
}

/// Returns the encoding of `value` without a version, for use inside a versioned container.
pub fn encode<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    postcard::to_vec(value).expect("derived Serialize implementations cannot fail")
}

/// Appends the result of [`encode`] to `buffer`.
pub fn append_encoded<T: Serialize + ?Sized>(value: &T, buffer: &mut Vec<u8>) {
    postcard::to_extend(value, buffer).expect("derived Serialize implementations cannot fail");
}

/// Decodes the result of [`encode`]. `record` names the type in errors.
pub fn decode<T: DeserializeOwned>(record: &'static str, bytes: &[u8]) -> Result<T, DecodeError> {
    require_end(record, postcard::take_from_bytes(bytes))
}

/// Like [`decode`] for a message that a later release may have sent. Its further optional fields are
/// skipped, and an unknown variant or required field fails with [`DecodeError::UnknownPart`].
pub fn decode_message<T: DeserializeOwned>(
    record: &'static str,
    bytes: &[u8],
) -> Result<T, DecodeError> {
    decode(record, bytes).or_else(|_| Ok(decode_within(record, bytes, usize::MAX, true)?.0))
}

/// Returns a value of at most `max_size` bytes of memory, and its size.
fn decode_within<T: DeserializeOwned>(
    record: &'static str,
    bytes: &[u8],
    max_size: usize,
    is_message: bool,
) -> Result<(T, usize), DecodeError> {
    let meter = Meter { size: 0.into(), max_size, has_unknown_variant: false.into() };
    let mut deserializer = postcard::Deserializer::from_bytes(bytes);
    let value = T::deserialize(meter.wrap(&mut deserializer));
    if meter.is_exceeded() {
        return Err(DecodeError::TooLarge { record, max_size });
    }
    if is_message && meter.has_unknown_variant.get() {
        return Err(DecodeError::UnknownPart { record, part: "a variant".into() });
    }
    let mut decoded = value.and_then(|value| Ok((value, deserializer.finalize()?)));
    if is_message && let Ok((_, remainder)) = &mut decoded {
        skip_extensions(record, std::mem::take(remainder))?;
    }
    Ok((require_end(record, decoded)?, meter.size.get()))
}

/// Returns the value of `decoded`, if no bytes remain after it.
fn require_end<T>(
    record: &'static str,
    decoded: Result<(T, &[u8]), impl ToString>,
) -> Result<T, DecodeError> {
    let reason = match decoded {
        Ok((value, [])) => return Ok(value),
        Ok((_, remainder)) => format!("{} trailing bytes", remainder.len()),
        Err(error) => error.to_string(),
    };
    Err(DecodeError::Malformed { record, reason })
}

/// Decodes the leading fields of an encoding and ignores the bytes after them.
pub fn decode_prefix<T: DeserializeOwned>(
    record: &'static str,
    bytes: &[u8],
) -> Result<T, DecodeError> {
    postcard::from_bytes(bytes)
        .map_err(|error| DecodeError::Malformed { record, reason: error.to_string() })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Debug, PartialEq, serde::Serialize, serde::Deserialize)]
    struct Sample(u32, String);

    impl Record for Sample {
        const NAME: &'static str = "sample";
        const FORMAT_VERSION: u8 = 1;
    }

    #[test]
    fn record_has_pinned_bytes() {
        let bytes = [1, 0xac, 0x02, 2, b'a', b'b'];
        assert_eq!(Sample(300, "ab".into()).to_record(), bytes);
        assert_eq!(Sample::from_record(&bytes).unwrap(), Sample(300, "ab".into()));
    }

    #[test]
    fn older_version_is_converted() {
        #[derive(Debug, PartialEq, serde::Serialize, serde::Deserialize)]
        struct Successor(String);

        impl Record for Successor {
            const NAME: &'static str = "sample";
            const FORMAT_VERSION: u8 = 2;

            fn decode_older_version(_: u8, body: &[u8]) -> Result<Self, DecodeError> {
                decode(Self::NAME, body).map(|Sample(_, text)| Self(text))
            }
        }

        let expected = Successor("ab".into());
        assert_eq!(Successor::from_record(&Sample(1, "ab".into()).to_record()).unwrap(), expected);
        assert_eq!(Successor::from_record(&expected.to_record()).unwrap(), expected);
    }

    #[test]
    fn decoded_size_counts_elements_and_strings() {
        #[derive(Debug, PartialEq, serde::Serialize, serde::Deserialize)]
        struct Nested(Option<Vec<Result<Sample, std::collections::BTreeMap<u8, u64>>>>);

        impl Record for Nested {
            const NAME: &'static str = "nested";
            const FORMAT_VERSION: u8 = 1;
        }

        let elements = vec![Ok(Sample(1, "abc".into())), Err([(1, 1), (2, 2)].into())];
        let size = size_of_val(&elements[..]) + 3 + 2 * (1 + 8);
        let value = Nested(Some(elements));
        let bytes = value.to_record();
        assert_eq!(Nested::from_record_within(&bytes, size).unwrap(), (value, size));
        let error = Nested::from_record_within(&bytes, size - 1).unwrap_err();
        assert_eq!(error.get_code(), ErrorCode::Limit);
    }

    #[test]
    fn message_skips_optional_fields_and_refuses_unknown_parts() {
        let decode = |bytes: &[u8]| {
            decode_message::<Vec<Result<u8, u8>>>("sample", bytes).map_err(|it| it.get_code())
        };
        assert_eq!(decode(&[1, 0, 7]), Ok(vec![Ok(7)]));
        assert_eq!(decode(&[1, 0, 7, 2, 1, 9, 0x80, 1, 0]), Ok(vec![Ok(7)]));
        assert_eq!(decode(&[1, 0, 7, 2, 1, 9, 3, 0]), Err(ErrorCode::UnsupportedFormat));
        assert_eq!(decode(&[1, 2, 7]), Err(ErrorCode::UnsupportedFormat));
        assert_eq!(decode(&[1, 0, 7, 2, 5, 9]), Err(ErrorCode::Corrupt));
        assert_eq!(decode(&[1]), Err(ErrorCode::Corrupt));
    }

    #[test]
    fn unknown_error_code_does_not_hide_its_message() {
        let decode = |index: u32| decode::<(ErrorCode, String)>("error", &encode(&(index, "a")));
        assert_eq!(decode(3).unwrap(), (ErrorCode::Unavailable, "a".into()));
        assert_eq!(decode(300).unwrap(), (ErrorCode::UnsupportedFormat, "a".into()));
    }

    #[test]
    fn invalid_records_are_classified() {
        let get_code = |bytes: &[u8]| Sample::from_record(bytes).unwrap_err().get_code();
        assert_eq!(get_code(&[2, 0, 0]), ErrorCode::UnsupportedFormat);
        assert_eq!(get_code(&[]), ErrorCode::Corrupt);
        assert_eq!(get_code(&[1, 0, 5, b'a']), ErrorCode::Corrupt);
        assert_eq!(get_code(&[1, 0, 0, 9]), ErrorCode::Corrupt);
    }
}
