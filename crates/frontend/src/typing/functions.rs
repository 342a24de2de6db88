//! The types of functions. One that is not listed here returns [`ValueType::UNKNOWN`].

use anabranch_table::ColumnType;

use super::conversions::{Comparison, convert_compared, unify_alternatives};
use super::operations::{create_operation, infer_case, is_case_result};
use super::postgresql::{translate_call, translate_cast, translate_json_call};
use super::{Inference, ValueType, select_operands};
use crate::{
    CAST_FUNCTION, CLOCK_FUNCTION, Call, DATE_CAST, Expression, ExpressionKind, NUMERIC_CAST,
    Operator, Result, TIME_ARGUMENT_CAST,
};

/// Returns whether `name` is an aggregate when it has `argument_count` arguments and no window.
pub(crate) fn is_aggregate(name: &str, argument_count: usize) -> bool {
    match name {
        "max" | "min" => argument_count == 1,
        "avg" | "count" | "group_concat" | "json_group_array" | "json_group_object"
        | "jsonb_group_array" | "jsonb_group_object" | "string_agg" | "sum" | "total" => true,
        "array_agg" | "bool_and" | "bool_or" | "every" | "json_agg" | "jsonb_agg" => true,
        _ => false,
    }
}

/// Returns whether the result of the function `name` can be its argument `index`, unchanged.
pub(super) fn can_return(name: &str, index: usize, argument_count: usize) -> bool {
    match name {
        "coalesce" | "greatest" | "ifnull" | "least" | "max" | "min" => true,
        "if" | "iif" => is_case_result(index, argument_count, false),
        "lag" | "lead" => index != 1,
        "first_value" | "last_value" | "likelihood" | "likely" | "nth_value" | "nullif"
        | "unlikely" => index == 0,
        _ => false,
    }
}

/// Returns the typed node for `call`, whose `arguments` it converts as necessary.
pub(crate) fn create_call(
    inference: &mut Inference,
    mut call: Box<Call>,
    mut arguments: Vec<Expression>,
) -> Result<Expression> {
    if inference.has_fixed_clock {
        add_implied_time(&mut call, &mut arguments);
    }
    record_sort_keys(inference, &call, &arguments);
    if let Some(value_type) = translate_json_call(inference, &mut call, &mut arguments)? {
        return Ok(Expression::new(ExpressionKind::Call(call), arguments, value_type));
    }
    if let Some(node) = translate_call(inference, &mut call, &mut arguments)? {
        return Ok(node);
    }
    let (name, argument_count) = (call.name.as_str(), arguments.len());
    if let (CAST_FUNCTION, [_, target]) = (name, &arguments[..])
        && let Some(column_type) = target.get_text().and_then(ColumnType::from_sql_name)
    {
        if let (ColumnType::Blob, Some(text)) = (column_type, arguments[0].get_text())
            && text.contains('\\')
            && !text.starts_with("\\x")
        {
            inference.refuse_new_text(format!(
                "the escape format of bytea in '{text:.40}' is not supported; write X'...' or '\\x...'::bytea"
            ))?;
        }
        return create_strict_cast(inference, arguments, column_type);
    }
    for (index, argument) in arguments.iter().enumerate() {
        if let Some(column_type) = get_argument_type(name, index) {
            inference.expect_type(argument, column_type);
        } else if !can_return(name, index, argument_count) && !is_numeric_function(name) {
            inference.record_text_use(argument);
        }
    }
    for time in arguments.get_mut(get_time_argument_indexes(name)).unwrap_or_default() {
        if inference
            .find_parameters(time)
            .values()
            .any(|it| it.value_type.contains(ValueType::TEXT))
        {
            let value_type = time.value_type;
            let arguments = vec![std::mem::take(time), Expression::from_text(TIME_ARGUMENT_CAST)];
            *time = Expression::from_call(CAST_FUNCTION, arguments, value_type);
        }
        if inference.has_fixed_clock {
            replace_clock_read(time);
        }
    }
    // The comparison normalizes the text of a column, which must be returned as it is.
    if let ("nullif", [first, second]) = (name, &arguments[..])
        && matches!(first.kind, ExpressionKind::Column(_))
        && first.value_type.contains(ValueType::TEXT)
        && second.value_type.intersects(ValueType::TIMESTAMP | ValueType::UUID | ValueType::BOOLEAN)
    {
        let column = first.clone();
        let equality = create_operation(inference, Operator::Equal, arguments)?;
        let operands = vec![equality, Expression::default(), column];
        return create_operation(inference, Operator::Case { has_base: false }, operands);
    }
    if matches!(name, "greatest" | "least" | "max" | "min" | "nullif") && argument_count > 1 {
        convert_compared(inference, arguments.iter_mut().collect(), Comparison::Selection)?;
    }
    if let (true, [first, ..]) = (is_numeric_function(name), &arguments[..]) {
        inference.check_arithmetic(first.value_type)?;
    }
    let is_returned = |index| can_return(name, index, argument_count);
    let value_type = match name {
        "if" | "iif" => infer_case(inference, &mut arguments, false)?,
        _ if is_returned(0) => {
            unify_alternatives(inference, select_operands(&mut arguments, is_returned))?
        }
        _ => get_result_type(name, &arguments),
    };
    Ok(Expression::new(ExpressionKind::Call(call), arguments, value_type))
}

/// Passes `'now'` to a date function that reads the clock without it.
fn add_implied_time(call: &mut Call, arguments: &mut Vec<Expression>) {
    if matches!(call.name.as_str(), "current_date" | "current_time") && arguments.is_empty() {
        call.name.replace_range(.."current_".len(), "");
    }
    let indexes = get_time_argument_indexes(&call.name);
    if indexes.len() == 1 && arguments.len() == indexes.start {
        arguments.push(Expression::from_text("now"));
    }
    let is_subsecond =
        |text: &str| ["subsec", "subsecond"].iter().any(|it| text.eq_ignore_ascii_case(it));
    if indexes.len() == 1
        && arguments.get(indexes.start).and_then(Expression::get_text).is_some_and(is_subsecond)
    {
        arguments.insert(indexes.start, Expression::from_text("now"));
    }
}

/// Passes `time`, an argument of a date function, through [`CLOCK_FUNCTION`] if it can be `'now'`.
fn replace_clock_read(time: &mut Expression) {
    let value_type = time.value_type;
    if value_type.intersects(ValueType::TEXT | ValueType::BLOB)
        && time.get_text().is_none_or(|text| text.eq_ignore_ascii_case("now"))
    {
        *time = Expression::from_call(CLOCK_FUNCTION, vec![std::mem::take(time)], value_type);
    }
}

/// Records the `arguments` and the clauses of `call` by which it sorts, groups or deduplicates rows.
fn record_sort_keys(inference: &mut Inference, call: &Call, arguments: &[Expression]) {
    let is_sorted = call.is_distinct || matches!(call.name.as_str(), "max" | "min");
    let terms = call.order_by.iter().chain(call.window.iter().flat_map(|it| &it.order_by));
    (arguments.iter().filter(|_| is_sorted))
        .chain(terms.map(|term| &term.expression))
        .chain(call.window.iter().flat_map(|it| &it.partition_by))
        .for_each(|key| inference.record_sort_key(key));
}

fn is_numeric_function(name: &str) -> bool {
    matches!(name, "abs" | "avg" | "round" | "sign" | "sum" | "total")
}

/// Returns the indexes of the arguments that the function `name` reads as times.
fn get_time_argument_indexes(name: &str) -> std::ops::Range<usize> {
    match name {
        "date" | "datetime" | "julianday" | "time" | "unixepoch" => 0..1,
        "strftime" => 1..2,
        "timediff" => 0..2,
        _ => 0..0,
    }
}

/// Returns the type of an argument for which a parameter of any other type would be a mistake.
fn get_argument_type(name: &str, index: usize) -> Option<ColumnType> {
    match (name, index) {
        ("char" | "ntile" | "randomblob" | "zeroblob", _)
        | ("substr" | "substring", 1..)
        | ("lag" | "lead" | "nth_value" | "round", 1) => Some(ColumnType::Integer),
        ("round", 0) => Some(ColumnType::Real),
        ("glob" | "like" | "lower" | "ltrim" | "regexp" | "replace" | "rtrim" | "trim", _)
        | ("upper", _) => Some(ColumnType::Text),
        _ => None,
    }
}

/// Returns the type of a function that computes a new value.
fn get_result_type(name: &str, arguments: &[Expression]) -> ValueType {
    let first_type = arguments.first().map_or(ValueType::UNKNOWN, |first| first.value_type);
    let is_field = first_type.intersects(ValueType::ANY_FIELD);
    let is_integral_modifier = |modifier: &Expression| {
        modifier.get_text().is_some_and(|text| !text.to_ascii_lowercase().starts_with("subsec"))
    };
    match name {
        "count"
        | "dense_rank"
        | "instr"
        | "json_array_length"
        | "json_error_position"
        | "json_valid"
        | "length"
        | "ntile"
        | "octet_length"
        | "random"
        | "rank"
        | "row_number"
        | "sign"
        | "unicode" => ValueType::INTEGER,
        "cume_dist" | "julianday" | "percent_rank" | "total" => ValueType::REAL,
        "char" | "concat" | "concat_ws" | "format" | "group_concat" | "hex" | "json_insert"
        | "json_patch" | "json_pretty" | "json_quote" | "json_remove" | "json_replace"
        | "json_set" | "json_type" | "lower" | "ltrim" | "printf" | "quote" | "replace"
        | "rtrim" | "soundex" | "sqlite_version" | "string_agg" | "trim" | "typeof" | "unistr"
        | "upper" => ValueType::TEXT,
        // The catalog of a PostgreSQL client has these.
        "format_type"
        | "pg_get_constraintdef"
        | "pg_get_expr"
        | "pg_get_indexdef"
        | "pg_get_viewdef"
        | "quote_ident" => ValueType::TEXT,
        "randomblob" | "unhex" | "zeroblob" => ValueType::BLOB,
        "json" | "json_array" | "json_group_array" | "json_group_object" | "json_object" => {
            ValueType::JSON
        }
        "glob" | "like" | "regexp" => ValueType::TRUTH,
        "current_timestamp" | "now" => ValueType::TIMESTAMP,
        "current_date" | "date" | "datetime" => ValueType::DATE_TEXT,
        "current_time" | "time" | "timediff" => ValueType::DATE_PART,
        "strftime" => match arguments.first().and_then(Expression::get_text).map(str::as_bytes) {
            Some([b'%', field, ..]) if !b"YFG".contains(field) => ValueType::DATE_PART,
            _ => ValueType::TEXT,
        },
        "unixepoch" if arguments.iter().skip(1).all(is_integral_modifier) => ValueType::INTEGER,
        "unixepoch" => ValueType::UNKNOWN_NUMBER,
        "abs" | "sum" => first_type.to_number(),
        "avg" | "round" if first_type == ValueType::REAL => ValueType::REAL,
        "round" if is_field && arguments.len() == 1 => ValueType::WHOLE_FIELD,
        "avg" | "round" if is_field => ValueType::FRACTIONAL_FIELD,
        "avg" | "round" => ValueType::DECIMAL,
        "substr" | "substring" if first_type == ValueType::BLOB => ValueType::BLOB,
        "substr" | "substring" => ValueType::TEXT | (first_type & ValueType::BLOB),
        _ => ValueType::UNKNOWN,
    }
}

/// Returns the call of [`CAST_FUNCTION`] whose `arguments` are a value and a name of `column_type`.
fn create_strict_cast(
    inference: &mut Inference,
    mut arguments: Vec<Expression>,
    column_type: ColumnType,
) -> Result<Expression> {
    if let ExpressionKind::Parameter(index) = arguments[0].kind {
        let is_date = arguments[1].get_text() == Some(DATE_CAST);
        inference.parameters[index].date_cast_count += usize::from(is_date);
        inference.suggest_type(&arguments[0], column_type);
    }
    if column_type == ColumnType::Text {
        inference.record_text_use(&arguments[0]);
    } else if column_type == ColumnType::Timestamp {
        inference.record_time_use(&arguments[0]);
    }
    let value_type = translate_cast(inference, &mut arguments, column_type)?;
    // At run time a BOOLEAN looks like an INTEGER, and a `numeric` like a REAL.
    let source = match arguments[0].value_type {
        source if source.is_only(ValueType::ANY_BOOLEAN) => Some(ColumnType::Boolean),
        source => (source & ValueType::ANY_REAL == ValueType::REAL).then_some(ColumnType::Real),
    };
    arguments.extend(source.map(|source| Expression::from_text(source.as_str())));
    let is_numeric = arguments[1].get_text() == Some(NUMERIC_CAST);
    let value_type = if is_numeric { ValueType::DECIMAL } else { value_type };
    let call = Expression::from_call(CAST_FUNCTION, arguments, value_type);
    Ok(match column_type {
        // SQLite's own cast gives the result the affinity of its type.
        ColumnType::Integer | ColumnType::Real | ColumnType::Text => {
            let kind = ExpressionKind::Operation(Operator::Cast(column_type));
            Expression::new(kind, vec![call], value_type)
        }
        _ => call,
    })
}
