//! Classifies the functions that a migration may call. A test vector pins the results of each.

use anabranch_frontend::{CAST_FUNCTION, ValueType};
use anabranch_sql::DETERMINISTIC_FUNCTIONS;

use super::term::{Term, TermKind};
use crate::{MigrateError, Result};

const CLOCK_HINT: &str = "write a constant time, or derive the time from a column";

/// How the result of a function depends on the rows that it is given.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum FunctionKind {
    Scalar,
    /// Reads the clock or the time zone unless it gets a time value, at this argument index.
    Date(usize),
    /// An aggregate that does not depend on the order of its rows.
    Count,
    /// An aggregate that returns the first of several equal values.
    Extremum,
    /// An aggregate that depends on the order of its rows unless they are integers.
    Sum,
    /// An aggregate that depends on the order of its rows.
    Concatenation,
    /// A window function that gives all peers the same value.
    Rank,
    /// A window function that depends on the order of peers.
    Position,
}

/// The allowed functions that are not scalar.
const FUNCTIONS: [(FunctionKind, &str); 8] = [
    (FunctionKind::Date(0), "date datetime julianday time timediff unixepoch"),
    (FunctionKind::Date(1), "strftime"),
    (FunctionKind::Count, "count"),
    (FunctionKind::Extremum, "max min"),
    (FunctionKind::Sum, "avg sum total"),
    (FunctionKind::Concatenation, "group_concat json_group_array json_group_object string_agg"),
    (FunctionKind::Rank, "cume_dist dense_rank percent_rank rank"),
    (FunctionKind::Position, "first_value lag last_value lead nth_value ntile row_number"),
];

fn get_function_kind(name: &str) -> FunctionKind {
    let entry = FUNCTIONS.iter().find(|(_, names)| names.split(' ').any(|listed| listed == name));
    entry.map_or(FunctionKind::Scalar, |(kind, _)| *kind)
}

/// Returns the kind of the function `name`, or fails if a migration may not call it.
pub(super) fn classify_function(name: &str, argument_count: usize) -> Result<FunctionKind> {
    let hint = "compute the value from columns and constants; REKEY derives keys";
    let (cause, hint) = match name {
        "min" | "max" if argument_count > 1 => return Ok(FunctionKind::Scalar),
        _ if DETERMINISTIC_FUNCTIONS.contains(&name) => return Ok(get_function_kind(name)),
        _ if name.contains("random") || name.contains("uuid") => {
            (format!("{name}() returns a random value"), hint)
        }
        "now" => ("now() reads the clock".into(), CLOCK_HINT),
        "current_timestamp" | "current_date" | "current_time" => {
            (format!("{} reads the clock", name.to_ascii_uppercase()), CLOCK_HINT)
        }
        _ => (format!("{name}() is not known to return the same value on every clone"), hint),
    };
    Err(MigrateError::nondeterministic(cause, hint))
}

/// Returns whether the scalar function `name` has equal results for an integer and the equal real.
pub(super) fn ignores_number_type(name: &str, result_type: ValueType) -> bool {
    match name {
        "abs" | "coalesce" | "if" | "ifnull" | "iif" | "max" | "min" | "nullif" | "round"
        | "sign" => true,
        CAST_FUNCTION => result_type.is_only(ValueType::ANY_NUMBER),
        _ => matches!(get_function_kind(name), FunctionKind::Date(_)),
    }
}

/// Checks the time value and modifiers of a date function. The same words fail at run time when
/// they arrive as data.
pub(super) fn check_date_arguments(name: &str, arguments: &[Term]) -> Result<()> {
    let contains_word = |terms: &[Term], word: &str| {
        let mut subterms = terms.iter().flat_map(Term::list_subterms);
        subterms
            .any(|it| matches!(&it.kind, TermKind::Text(text) if text.eq_ignore_ascii_case(word)))
    };
    let cause = if arguments.is_empty() {
        format!("{name}() without a time value reads the clock")
    } else if contains_word(arguments, "now") {
        format!("{name}('now') reads the clock")
    } else if ["subsec", "subsecond"].iter().any(|word| contains_word(&arguments[..1], word)) {
        format!("{name}('subsec') reads the clock")
    } else if let Some(word) =
        ["localtime", "utc"].iter().find(|word| contains_word(arguments, word))
    {
        format!("the modifier '{word}' of {name}() reads the time zone of the host")
    } else {
        return Ok(());
    };
    Err(MigrateError::nondeterministic(cause, CLOCK_HINT))
}
