//! The run-time parameters that drivers set and show.
//!
//! A value is accepted only if the server behaves as it asks, or if it affects nothing that this
//! server does. `schema_version` belongs to the connection and is not handled here.

use std::collections::BTreeMap;
use std::time::Duration;

use anabranch_sql::SqlError;

use crate::error::{Result, WireError, sqlstate};
use crate::startup::StartupParameters;

/// The PostgreSQL version whose catalog the server imitates.
pub(crate) const SERVER_VERSION: &str = "15.0";
const STATEMENT_TIMEOUT: &str = "statement_timeout";
const ISOLATION_LEVELS: Rule =
    Rule::Equivalent(&["repeatableread", "readcommitted", "readuncommitted"]);

#[derive(Clone, Copy)]
enum Rule {
    /// Any value is stored.
    Any,
    /// A duration is stored.
    Duration,
    /// The default and these values, in lower case and without punctuation, change nothing.
    Equivalent(&'static [&'static str]),
}

/// The name, the default, the accepted values, and whether the client is told of the value.
#[rustfmt::skip]
const SETTINGS: [(&str, &str, Rule, bool); 26] = [
    ("application_name", "", Rule::Any, true),
    ("bytea_output", "hex", Rule::Equivalent(&[]), false),
    ("client_encoding", "UTF8", Rule::Equivalent(&["unicode", "sqlascii"]), true),
    ("client_min_messages", "notice", Rule::Any, false),
    ("DateStyle", "ISO, MDY", Rule::Equivalent(&["iso", "isoymd", "isodmy"]), true),
    ("default_table_access_method", "heap", Rule::Equivalent(&[]), false),
    ("default_transaction_isolation", "repeatable read", ISOLATION_LEVELS, false),
    ("default_transaction_read_only", "off", Rule::Equivalent(&["false"]), true),
    ("extra_float_digits", "1", Rule::Any, false),
    ("idle_in_transaction_session_timeout", "0", Rule::Equivalent(&[]), false),
    ("in_hot_standby", "off", Rule::Equivalent(&[]), true),
    ("integer_datetimes", "on", Rule::Equivalent(&[]), true),
    ("IntervalStyle", "postgres", Rule::Any, true),
    ("jit", "off", Rule::Equivalent(&[]), false),
    ("lock_timeout", "0", Rule::Equivalent(&[]), false),
    ("max_identifier_length", "63", Rule::Equivalent(&[]), false),
    ("search_path", "public", Rule::Equivalent(&["userpublic", "pgcatalogpublic"]), false),
    ("server_encoding", "UTF8", Rule::Equivalent(&[]), true),
    ("server_version", SERVER_VERSION, Rule::Equivalent(&[]), true),
    ("server_version_num", "150000", Rule::Equivalent(&[]), false),
    ("standard_conforming_strings", "on", Rule::Equivalent(&["true"]), true),
    (STATEMENT_TIMEOUT, "0", Rule::Duration, false),
    ("synchronous_commit", "on", Rule::Any, false),
    ("TimeZone", "UTC", Rule::Equivalent(&["etcutc", "gmt", "0", "0000"]), true),
    ("transaction_isolation", "repeatable read", ISOLATION_LEVELS, false),
    ("transaction_read_only", "off", Rule::Equivalent(&["false"]), false),
];

/// The values of one session that differ from the defaults.
#[derive(Clone, Default)]
pub(crate) struct Settings(BTreeMap<&'static str, String>);

impl Settings {
    pub fn get_value(&self, name: &str) -> Result<&str> {
        let (name, default, ..) = find_setting(name)?;
        Ok(self.0.get(name).map_or(default, String::as_str))
    }

    pub fn set_value(&mut self, name: &str, value: &str) -> Result<()> {
        let (name, default, rule, _) = find_setting(name)?;
        let is_equivalent = |values: &[&str]| {
            let normalized = normalize_value(value);
            normalized == normalize_value(default) || values.contains(&normalized.as_str())
        };
        match rule {
            Rule::Equivalent(values) if is_equivalent(values) => return Ok(()),
            Rule::Any => {}
            Rule::Duration if parse_duration(value).is_some() => {}
            _ => {
                let message = format!("{name} cannot be {value:?}; its default is {default:?}");
                return Err(WireError::new(sqlstate::INVALID_PARAMETER_VALUE, message));
            }
        }
        self.0.insert(name, value.to_owned());
        Ok(())
    }

    pub fn get_statement_timeout(&self) -> Option<Duration> {
        parse_duration(self.0.get(STATEMENT_TIMEOUT)?).filter(|timeout| !timeout.is_zero())
    }

    /// Returns the names and values that a client receives when it connects.
    pub fn list_reported_values(&self) -> impl Iterator<Item = (&'static str, &str)> {
        let reported = SETTINGS.into_iter().filter(|(.., is_reported)| *is_reported);
        reported.filter_map(|(name, ..)| Some((name, self.get_value(name).ok()?)))
    }
}

/// Returns the canonical spelling of the setting `name`.
pub(crate) fn get_setting_name(name: &str) -> Result<&'static str> {
    Ok(find_setting(name)?.0)
}

/// Implements `current_setting`, or `set_config` with `new_value`, for a setting that no session can change.
pub(crate) fn get_fixed_value(
    name: &str,
    new_value: Option<&str>,
) -> Result<&'static str, SqlError> {
    let (name, default, rule, _) = find_setting(name).map_err(WireError::into_sql_error)?;
    if !matches!(rule, Rule::Equivalent(_)) || name.starts_with("transaction_") {
        return Err(SqlError::Unsupported(format!(
            "{name} in a function, unlike in SHOW and SET,"
        )));
    }
    Settings::default()
        .set_value(name, new_value.unwrap_or(default))
        .map_err(WireError::into_sql_error)?;
    Ok(default)
}

fn find_setting(name: &str) -> Result<(&'static str, &'static str, Rule, bool)> {
    let name = match name {
        "transaction isolation level" => "transaction_isolation",
        "time zone" => "timezone",
        name => name,
    };
    SETTINGS.into_iter().find(|setting| setting.0.eq_ignore_ascii_case(name)).ok_or_else(|| {
        WireError::new(sqlstate::UNDEFINED_OBJECT, format!("there is no setting {name:?}"))
    })
}

fn normalize_value(value: &str) -> String {
    value.to_ascii_lowercase().replace(|character: char| !character.is_alphanumeric(), "")
}

/// Parses a whole number with an optional unit, which is milliseconds by default.
fn parse_duration(text: &str) -> Option<Duration> {
    let unit = text.trim_start_matches(|character: char| character.is_ascii_digit());
    let count: u32 = text[..text.len() - unit.len()].parse().ok()?;
    let units = [("", 1), ("ms", 1), ("s", 1000), ("min", 60_000), ("h", 3_600_000)];
    let (_, milliseconds) = units.into_iter().find(|(name, _)| *name == unit.trim())?;
    Some(Duration::from_millis(u64::from(count) * milliseconds))
}

/// Returns the settings in a startup message, also those given as `options=-c NAME=VALUE`.
pub(crate) fn list_startup_settings(parameters: &StartupParameters) -> Vec<(String, String)> {
    let options = split_options(parameters.get("options").map_or("", String::as_str));
    let options = options.iter().filter_map(|option| {
        option.strip_prefix("--").or(option.strip_prefix("-c")).unwrap_or(option).split_once('=')
    });
    // JDBC always sends its own time zone, and follows the one that the server reports.
    let is_setting = |name: &str| {
        !name.starts_with("_pq_.") && !["user", "database", "options", "TimeZone"].contains(&name)
    };
    let settings = parameters.iter().map(|(name, value)| (name.as_str(), value.as_str()));
    let settings = settings.filter(|(name, _)| is_setting(name)).chain(options);
    settings.map(|(name, value)| (name.to_owned(), value.to_owned())).collect()
}

/// Splits `text` at whitespace. As in PostgreSQL, a backslash escapes the next character.
fn split_options(text: &str) -> Vec<String> {
    let (mut words, mut word, mut characters) = (Vec::new(), String::new(), text.chars());
    while let Some(character) = characters.next() {
        match character {
            '\\' => word.extend(characters.next()),
            _ if character.is_ascii_whitespace() => words.push(std::mem::take(&mut word)),
            _ => word.push(character),
        }
    }
    words.push(word);
    words
}
