//! Arrays of one dimension, and the FROM items whose rows are computed from values.
//!
//! An array is its PostgreSQL text, such as `{1,2}`. No column stores one.

use anabranch_table::ColumnType;

use super::extended::{convert_extended, refuse_extended, refuse_zoneless_elements};
use super::json::use_extracted_text;
use super::{apply_function, enclose_text, join_rows, join_values};
use crate::limits::check_limit;
use crate::typing::conversions::is_untyped;
use crate::typing::{Inference, ValueType, create_operation, unify_alternatives};
use crate::{
    ARRAY_CONSTRUCTOR, ARRAY_ELEMENT_FUNCTION, ARRAY_SUFFIX, ARRAYS_TABLE, CONVERT_FUNCTION, Call,
    Column, Expression, ExpressionKind, FORMAT_ELEMENT_FUNCTION, Item, MAX_COMPUTED_COLUMN_COUNT,
    ORDINALITY_COLUMN, Operator, PACK_FUNCTION, PACKED_ROWS_TABLE, Query, Result,
    SUBSCRIPT_FUNCTION, Select, SortTerm, Source, StatementError, SubqueryKind,
    format_computed_column,
};

/// The parser's call for `value = ANY (array)`.
pub(crate) const ANY_FUNCTION: &str = "anabranch_any";
/// The parser's call for `ARRAY(query)`.
pub(crate) const ARRAY_QUERY_FUNCTION: &str = "anabranch_array_query";
/// The parser's call for `generate_subscripts(array, dimension)`, which yields them as an array.
pub(crate) const SUBSCRIPTS_FUNCTION: &str = crate::ARRAY_SUBSCRIPTS_FUNCTION;

pub(super) fn format_array_type(element_type: ColumnType) -> String {
    format!("{element_type}{ARRAY_SUFFIX}")
}

/// Returns the target of a cast that yields `value_type`, if that is an array.
pub(super) fn find_array_target(value_type: ValueType) -> Option<String> {
    let name = value_type.to_element(value_type.get_element_type()?).get_cast_target()?;
    Some(format!("{name}{ARRAY_SUFFIX}"))
}

/// Returns the element type of `array`, after casting the elements of a literal or a parameter to `default_target`.
fn require_array(
    inference: &mut Inference,
    array: &mut Expression,
    default_target: Option<&str>,
) -> Result<ColumnType> {
    if let Some(name) = default_target.filter(|_| is_untyped(array) || array.value_type.is_empty())
    {
        convert_extended(inference, array, &format!("{name}{ARRAY_SUFFIX}"))?;
    }
    array.value_type.get_element_type().ok_or_else(|| {
        StatementError::Invalid(
            "expected an array of a known type; cast it, as in $1::text[]".into(),
        )
    })
}

/// Returns the item that has one row for each subscript of `arrays`, and one column for each of them.
pub(crate) fn create_arrays_item(
    inference: &mut Inference,
    arrays: Vec<Expression>,
    has_ordinality: bool,
) -> Result<Item> {
    let (mut arguments, mut types) = (Vec::new(), Vec::new());
    for mut array in arrays {
        let element_type = require_array(inference, &mut array, None)?;
        types.push(array.value_type.to_element(element_type));
        arguments.extend([array, Expression::from_text(element_type.as_str())]);
    }
    let argument = Expression::from_call(PACK_FUNCTION, arguments, ValueType::BLOB);
    create_computed_item(ARRAYS_TABLE, argument, types, has_ordinality)
}

/// Returns the item for `LATERAL (query)`. SQLite lets only the argument of a function read the items before it.
pub(crate) fn create_lateral_item(query: Query) -> Result<Item> {
    let mut select = Select::from_subquery(query);
    let values: Vec<_> = select.results.drain(..).map(|result| result.expression).collect();
    let types = values.iter().map(|value| value.value_type).collect();
    let mut row = Expression::from_call(PACK_FUNCTION, values, ValueType::BLOB);
    apply_function(&mut row, "hex", [], ValueType::TEXT);
    create_computed_item(PACKED_ROWS_TABLE, aggregate_rows(select, row), types, false)
}

fn create_computed_item(
    name: &str,
    argument: Expression,
    types: Vec<ValueType>,
    has_ordinality: bool,
) -> Result<Item> {
    check_limit(
        "number of columns of unnest() or LATERAL",
        types.len(),
        MAX_COMPUTED_COLUMN_COUNT,
    )?;
    let ordinality = has_ordinality.then(|| (ORDINALITY_COLUMN.to_owned(), ValueType::INTEGER));
    let columns = (0..).map(format_computed_column).zip(types).chain(ordinality);
    let columns = columns.map(|(name, value_type)| Column { name, value_type, is_hidden: false });
    let source = Source::Function { name: name.into(), arguments: vec![argument] };
    Ok(Item::new(String::new(), source, columns.collect()))
}

/// Returns `column` of such an item with the affinity of its type, so that it converts the text beside it.
pub(crate) fn add_affinity(column: Expression) -> Expression {
    let value_type = column.value_type;
    let is_exact = |it: &ColumnType| ValueType::from(*it) == value_type || *it == ColumnType::Real;
    match value_type.get_column_type().filter(is_exact) {
        Some(column_type @ (ColumnType::Integer | ColumnType::Real | ColumnType::Text)) => {
            Expression::new(
                ExpressionKind::Operation(Operator::Cast(column_type)),
                vec![column],
                value_type,
            )
        }
        _ => column,
    }
}

/// Returns the subquery that joins `text` over the rows of `select`, in their order.
fn aggregate_rows(mut select: Select, text: Expression) -> Expression {
    let mut call = Box::new(Call { is_aggregate: true, ..Call::default() });
    (select.results, select.is_aggregate) = (vec![join_rows(&mut call, text).into()], true);
    let kind = ExpressionKind::Subquery(SubqueryKind::Scalar, Query::from(select).into());
    Expression::new(kind, Vec::new(), ValueType::TEXT)
}

/// Returns the type of the elements `values`, and that of their array. Parameters without a type are text.
fn infer_element_type(
    inference: &mut Inference,
    values: &mut [Expression],
) -> Result<(ColumnType, ValueType)> {
    refuse_extended("an element that is", &*values)?;
    values.iter_mut().for_each(use_extracted_text);
    values.iter().for_each(|value| inference.record_element(value));
    let value_type = unify_alternatives(inference, values.iter_mut().collect())?;
    if let Some(element_type) = (value_type - ValueType::DYNAMIC).predict_column_type() {
        return Ok((element_type, value_type.to_array(element_type)));
    }
    if !values.iter().all(|value| is_untyped(value) || value.value_type.is_empty()) {
        return Err(StatementError::Invalid(
            "the elements of an array have no common type; cast them".into(),
        ));
    }
    values.iter().for_each(|value| inference.suggest_type(value, ColumnType::Text));
    Ok((ColumnType::Text, ValueType::from_element_type(ColumnType::Text)))
}

fn has_subquery(value: &Expression) -> bool {
    matches!(value.kind, ExpressionKind::Subquery(..)) || value.list_children().any(has_subquery)
}

fn format_element(mut value: Expression, element_type: ColumnType) -> Expression {
    let type_name = Expression::from_text(element_type.as_str());
    apply_function(&mut value, FORMAT_ELEMENT_FUNCTION, [type_name], ValueType::TEXT);
    value
}

fn enclose_elements(elements: Expression, array_type: ValueType) -> Expression {
    enclose_text("{", elements, "}", array_type)
}

/// See [`super::translate_call`].
pub(super) fn translate_array_call(
    inference: &mut Inference,
    call: &mut Box<Call>,
    arguments: &mut Vec<Expression>,
) -> Result<Option<Expression>> {
    let node = match (call.name.as_str(), &mut arguments[..]) {
        (CONVERT_FUNCTION, [value, target]) if let Some(target) = target.get_text() => {
            convert_extended(inference, value, target)?;
            arguments.remove(0)
        }
        (ARRAY_CONSTRUCTOR, values) => {
            let (element_type, array_type) = infer_element_type(inference, values)?;
            let elements = arguments.drain(..).map(|value| format_element(value, element_type));
            enclose_elements(join_values(elements.collect()), array_type)
        }
        ("array_agg", values @ [_]) => {
            let (element_type, array_type) = infer_element_type(inference, values)?;
            if call.is_distinct && element_type == ColumnType::Json {
                return Err(StatementError::Unsupported("array_agg(DISTINCT ...) of JSON".into()));
            }
            // PostgreSQL finds the distinct values by sorting them.
            if call.is_distinct && call.order_by.is_empty() {
                // Nested copies of a subquery would grow exponentially.
                if has_subquery(&values[0]) {
                    return Err(StatementError::Unsupported(
                        "array_agg(DISTINCT subquery) without ORDER BY".into(),
                    ));
                }
                let expression = values[0].clone();
                call.order_by.push(SortTerm {
                    expression,
                    is_descending: false,
                    has_nulls_first: false,
                });
            }
            enclose_elements(
                join_rows(call, format_element(arguments.remove(0), element_type)),
                array_type,
            )
        }
        (ARRAY_QUERY_FUNCTION, [Expression { kind: ExpressionKind::Subquery(_, query), .. }])
            if query.get_column_count() == 1 =>
        {
            let select = Select::from_subquery(std::mem::take(query));
            let mut value = [select.results[0].expression.clone()];
            let (element_type, array_type) = infer_element_type(inference, &mut value)?;
            let [value] = value;
            let mut elements = aggregate_rows(select, format_element(value, element_type));
            apply_function(&mut elements, "coalesce", [Expression::from_text("")], ValueType::TEXT);
            enclose_elements(elements, array_type)
        }
        (ANY_FUNCTION, [value, array]) => {
            use_extracted_text(value);
            let value_type = value.value_type - ValueType::DYNAMIC;
            let default_target = if is_untyped(value) {
                Some(ColumnType::Text.as_str())
            } else {
                value_type.get_cast_target()
            };
            require_array(inference, array, default_target)?;
            // A comparison with the elements of NULL is NULL.
            let array_type = array.value_type;
            apply_function(array, "coalesce", [Expression::from_text("{NULL}")], array_type);
            let item = create_arrays_item(inference, arguments.split_off(1), false)?;
            let element = add_affinity(item.read_column(0));
            let element_type = element.value_type;
            let query = Query::from(Select::new(vec![element.into()], vec![item.into()]));
            let kind = ExpressionKind::Subquery(SubqueryKind::Set, query.into());
            arguments.push(Expression::new(kind, Vec::new(), element_type));
            create_operation(inference, Operator::InQuery, std::mem::take(arguments))?
        }
        (SUBSCRIPT_FUNCTION, [document, _]) if document.value_type.is_only(ValueType::JSON) => {
            return super::json_functions::create_json_subscript(std::mem::take(arguments))
                .map(Some);
        }
        (SUBSCRIPT_FUNCTION, [array, subscript]) => {
            let element_type = require_array(inference, array, None)?;
            let value_type = array.value_type.to_element(element_type);
            inference.expect_type(subscript, ColumnType::Integer);
            arguments.push(Expression::from_text(element_type.as_str()));
            Expression::from_call(ARRAY_ELEMENT_FUNCTION, std::mem::take(arguments), value_type)
        }
        (name @ ("array_length" | SUBSCRIPTS_FUNCTION), [array, other])
        | (name @ "array_to_string", [array, other]) => {
            require_array(inference, array, Some(ColumnType::Text.as_str()))?;
            let (other_type, value_type) = match name {
                "array_length" => (ColumnType::Integer, ValueType::INTEGER),
                SUBSCRIPTS_FUNCTION => {
                    (ColumnType::Integer, ValueType::from_element_type(ColumnType::Integer))
                }
                _ => {
                    refuse_zoneless_elements(array).map(|()| (ColumnType::Text, ValueType::TEXT))?
                }
            };
            inference.expect_type(other, other_type);
            Expression::from_call(name, std::mem::take(arguments), value_type)
        }
        ("cardinality", [array]) => {
            require_array(inference, array, None)?;
            Expression::from_call("cardinality", std::mem::take(arguments), ValueType::INTEGER)
        }
        _ => return Ok(None),
    };
    Ok(Some(node))
}
