//! File formats and import options.

use std::path::Path;
use std::str::FromStr;

use anabranch_table::DateOrder;

use crate::TransferError;

/// The format of a file of rows. All are UTF-8.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Format {
    /// RFC 4180 with a header. An import takes the delimiter from the header.
    #[default]
    Csv,
    /// As [`Format::Csv`], with tabs.
    Tsv,
    /// One JSON object on each line.
    JsonLines,
}

impl Format {
    /// Returns the format that the extension of `path` denotes.
    pub fn from_path(path: &Path) -> Option<Self> {
        path.extension()?.to_str()?.parse().ok()
    }

    /// Returns the delimiter that an export writes and an import tries first.
    pub(crate) fn get_delimiter(self) -> u8 {
        if self == Self::Tsv { b'\t' } else { b',' }
    }
}

impl FromStr for Format {
    type Err = TransferError;

    fn from_str(name: &str) -> Result<Self, Self::Err> {
        match name.to_ascii_lowercase().as_str() {
            "csv" => Ok(Self::Csv),
            "tsv" | "tab" => Ok(Self::Tsv),
            "jsonl" | "ndjson" | "json" => Ok(Self::JsonLines),
            _ => Err(TransferError::InvalidOption(format!(
                "unknown format {name:?}; expected csv, tsv or jsonl"
            ))),
        }
    }
}

/// How to read a file.
#[derive(Clone, Debug, Default)]
pub struct ImportOptions {
    /// The format.
    pub format: Format,
    /// The spelling of NULL, such as `\N` or `n/a`. With it, an empty CSV field is empty text.
    pub null_text: Option<String>,
    /// The CSV delimiter. By default it is the comma, semicolon, tab or bar that the header uses.
    pub delimiter: Option<u8>,
    /// How to read `01/02/2026`. By default such a date is refused.
    pub date_order: Option<DateOrder>,
    /// Whether numbers in text are written as `12,5`.
    pub has_decimal_comma: bool,
    /// Whether fields that match no column are skipped instead of refused.
    pub ignores_unknown_columns: bool,
}
