//! Types each expression from its operands, and converts the operands that need it.
//!
//! SQLite knows no TIMESTAMP, UUID or BOOLEAN. They compare, sort and group correctly because of one
//! invariant: an expression of such a type always yields the canonical form. Text is therefore
//! normalized wherever it meets one, in a comparison or as an alternative value.

mod conversions;
mod functions;
mod literals;
mod operations;
mod parameters;
mod postgresql;
mod value_type;

use std::collections::{HashMap, HashSet};

use anabranch_table::ColumnType;
pub(crate) use conversions::{check_set_operands, convert_condition, unify_alternatives};
pub(crate) use functions::{create_call, is_aggregate};
pub(crate) use operations::create_operation;
pub use postgresql::TextRole;
pub(crate) use postgresql::{
    ANY_FUNCTION, ARRAY_QUERY_FUNCTION, EXTRACT_FUNCTION, INTERVAL_TYPE, JSON_OPERATORS,
    SUBSCRIPTS_FUNCTION, add_affinity, collate_json_values, convert_group_keys, convert_json_key,
    convert_json_position, convert_json_results, convert_set_operands, convert_stored_value,
    create_arrays_item, create_lateral_item,
};
pub use value_type::ValueType;

use self::parameters::{QueryColumn, can_yield_operand, list_result_values};
use crate::{
    Catalog, CompoundOperator, Expression, ExpressionKind, FrameUnit, NodeId, Query, Result,
    StatementError, Window,
};

/// What a statement implies about one of its parameters.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Parameter {
    /// The type that its first informative use calls for.
    pub inferred_type: Option<ColumnType>,
    /// The array or interval that it is the text of.
    pub extended_type: Option<ValueType>,
    /// Whether it is compared with something, so that a number and its text give different results.
    pub is_compared: bool,
    /// The number of its uses, and of those among them that are a cast to `DATE`.
    pub(crate) use_count: usize,
    date_cast_count: usize,
    /// The number of its casts to a time without a zone, which include those to `DATE`.
    local_time_cast_count: usize,
    /// Whether it is the operand of `::int`.
    pub has_integer_cast: bool,
    /// Whether some use calls for text, so that its spelling matters whatever its type is.
    pub has_text_use: bool,
    /// Whether some use converts it to text, whatever its type is.
    pub has_text_conversion: bool,
    /// Whether it is an element of an array or of a JSON value, which keeps its type.
    pub is_element: bool,
    /// Whether some use calls for a BLOB, whatever its type is.
    pub has_blob_use: bool,
    /// Whether it is compared with a string literal that is not empty.
    pub has_literal_comparison: bool,
    /// Whether some use reads it as a time, whatever its type is.
    pub has_time_use: bool,
    /// Whether it is compared with a number where SQLite would not convert its text to one.
    pub has_number_comparison: bool,
    /// Whether it comes from a subquery and is an alternative to literal numbers, which give it no type.
    pub has_number_alternative: bool,
    /// Whether rows are sorted, grouped or deduplicated by a value that it can yield.
    pub is_sort_key: bool,
    /// Whether its type can change the resolved tree. That of a whole assigned value cannot.
    pub affects_tree: bool,
}

/// What typing has learned about a statement, and how strict it is.
pub(crate) struct Inference {
    pub parameters: Vec<Parameter>,
    /// Whether an operation on the wrong types has SQLite's result, instead of being refused.
    pub is_lenient: bool,
    /// As [`crate::Catalog::is_new_text`]. It is false inside a view.
    pub is_new_text: bool,
    /// As [`crate::Catalog::role`]. Inside a view, it is the role of that view.
    pub role: TextRole,
    /// Whether date functions read [`crate::CLOCK_FUNCTION`]. SQLite would read its clock again for
    /// `RETURNING` and each upsert, which are separate queries.
    has_fixed_clock: bool,
    /// Whether the outermost text is translated, so that it orders `24:00:00` after its day in every view.
    has_translated_times: bool,
    /// The columns of each item that has a query, if the statement has parameters.
    query_parameters: HashMap<NodeId, Vec<QueryColumn>>,
    /// The item and the index of each result column that is known to have no affinity.
    computed_columns: HashSet<(NodeId, usize)>,
}

impl Parameter {
    /// Returns whether all its uses are casts to `DATE`, or comparisons with such a cast.
    pub fn is_date(&self) -> bool {
        self.use_count > 0 && self.date_cast_count == self.use_count
    }

    /// Returns whether all its uses are casts to a time without a zone.
    pub fn is_local_time(&self) -> bool {
        self.use_count > 0 && self.local_time_cast_count == self.use_count
    }

    fn expect_type(&mut self, column_type: ColumnType) {
        self.inferred_type.get_or_insert(column_type);
        self.has_text_use |= column_type == ColumnType::Text;
        self.has_blob_use |= column_type == ColumnType::Blob;
    }
}

impl Inference {
    pub fn new(parameter_count: usize, catalog: &Catalog<'_>) -> Self {
        let Catalog { is_lenient, is_new_text, role, .. } = *catalog;
        let parameters = vec![Parameter::default(); parameter_count];
        Self {
            parameters,
            is_lenient,
            is_new_text,
            role,
            has_fixed_clock: role.is_statement(),
            has_translated_times: role.is_translated(),
            query_parameters: HashMap::new(),
            computed_columns: HashSet::new(),
        }
    }

    /// As [`Self::expect_type`], for a use that converts a value of any other type.
    fn suggest_type(&mut self, expression: &Expression, column_type: ColumnType) {
        self.visit_parameters(expression, column_type, |parameter, column_type| {
            parameter.inferred_type.get_or_insert(column_type);
        });
    }

    /// Records that `expression` should have `column_type`, for the parameters that decide its type.
    pub fn expect_type(&mut self, expression: &Expression, column_type: ColumnType) {
        self.visit_parameters(expression, column_type, Parameter::expect_type);
        match column_type {
            ColumnType::Text => self.record_text_use(expression),
            ColumnType::Timestamp => self.record_time_use(expression),
            _ => {}
        }
    }

    /// Records that rows are sorted, grouped or deduplicated by `expression`.
    pub fn record_sort_key(&mut self, expression: &Expression) {
        for index in self.find_parameters(expression).into_keys() {
            self.parameters[index].is_sort_key = true;
        }
    }

    /// As [`Self::record_sort_key`], for the result columns by which `query` sorts or deduplicates its arms.
    pub fn record_compound_sort_keys(&mut self, query: &Query) {
        let is_distinct = query.operators.iter().any(|it| *it != CompoundOperator::UnionAll);
        for index in 0..query.get_column_count() {
            let mut terms = query.order_by.iter().map(|term| term.expression.skip_collations());
            if is_distinct || terms.any(|term| term.kind == ExpressionKind::Position(index)) {
                list_result_values(query, index).for_each(|value| self.record_sort_key(value));
            }
        }
    }

    /// Records that `expression` is read as a time.
    fn record_time_use(&mut self, expression: &Expression) {
        for index in self.find_parameters(expression).into_keys() {
            self.parameters[index].has_time_use = true;
        }
    }

    /// Records that the spelling of `expression` matters. A parameter that reaches it through a subquery
    /// takes no type from that, but a comparison can give it one.
    fn record_text_use(&mut self, expression: &Expression) {
        for (index, source) in self.find_parameters(expression) {
            self.parameters[index].has_text_use |= source.is_indirect;
            self.parameters[index].has_text_conversion = true;
        }
    }

    /// Records that `expression` is an element of an array or of a JSON value.
    fn record_element(&mut self, expression: &Expression) {
        for index in self.find_parameters(expression).into_keys() {
            self.parameters[index].is_element = true;
        }
    }

    /// As [`Self::expect_type`], for a value that is compared or tested, which SQLite does not convert.
    /// That also concerns the parameters that reach it through subqueries.
    fn require_type(&mut self, expression: &Expression, column_type: ColumnType) {
        self.expect_type(expression, column_type);
        // Text is normalized wherever it meets these types.
        if !matches!(column_type, ColumnType::Timestamp | ColumnType::Uuid) {
            for index in self.find_parameters(expression).into_keys() {
                self.parameters[index].expect_type(column_type);
            }
        }
    }

    /// Gives the parameters that reach alternative `values` through subqueries the type of the others.
    fn infer_indirect_alternatives(&mut self, values: &[&mut Expression]) {
        let (unknown, known): (Vec<_>, Vec<_>) =
            values.iter().map(|value| &**value).partition(|value| {
                value.value_type.contains(ValueType::DYNAMIC)
                    && !self.find_parameters(value).is_empty()
            });
        // The literal in `coalesce(price, 0)` does not rule out a fraction.
        if known.iter().all(|value| matches!(value.kind, ExpressionKind::Number(_))) {
            for value in unknown.into_iter().filter(|_| !known.is_empty()) {
                for (index, source) in self.find_parameters(value) {
                    self.parameters[index].has_number_alternative |= source.is_indirect;
                }
            }
            return;
        }
        let column_type = unite_types(known).predict_column_type();
        let Some(column_type) = column_type.filter(|it| *it != ColumnType::Text) else { return };
        for value in unknown {
            for (index, source) in self.find_parameters(value) {
                if source.is_indirect {
                    self.parameters[index].expect_type(column_type);
                }
            }
        }
    }

    fn visit_parameters(
        &mut self,
        expression: &Expression,
        column_type: ColumnType,
        visit: fn(&mut Parameter, ColumnType),
    ) {
        if let ExpressionKind::Parameter(index) = expression.kind {
            visit(&mut self.parameters[index], column_type);
        }
        if self.parameters.is_empty() || !expression.value_type.contains(ValueType::DYNAMIC) {
            return;
        }
        let is_arithmetic = matches!(column_type, ColumnType::Integer | ColumnType::Real)
            && matches!(expression.kind, ExpressionKind::Operation(operator)
                if operations::is_arithmetic(operator));
        let passes_type = |index: usize| is_arithmetic || can_yield_operand(expression, index);
        for (index, operand) in expression.operands.iter().enumerate() {
            if passes_type(index) {
                self.visit_parameters(operand, column_type, visit);
            }
        }
    }

    /// Fails with `error` unless typing is lenient.
    fn refuse_types(&self, error: StatementError) -> Result<()> {
        if self.is_lenient { Ok(()) } else { Err(error) }
    }

    /// Fails with `message` unless the text is stored, in which case it keeps SQLite's result.
    fn refuse_new_text(&self, message: String) -> Result<()> {
        if self.is_new_text { Err(StatementError::Invalid(message)) } else { Ok(()) }
    }

    /// Refuses an offset of a `RANGE` frame over times, which SQLite would ignore because they are text.
    pub fn check_range_frame(&self, window: &Window) -> Result<()> {
        let has_offset = window.frame.as_ref().is_some_and(|frame| {
            frame.unit == FrameUnit::Range && frame.bounds.iter().any(|it| it.offset.is_some())
        });
        let key_type = unite_types(window.order_by.iter().map(|term| &term.expression));
        let time_types = ValueType::TIMESTAMP | ValueType::DATE_TEXT | ValueType::DATE_PART;
        if !has_offset
            || !key_type.intersects(time_types)
            || key_type.intersects(ValueType::ANY_NUMBER)
        {
            return Ok(());
        }
        self.refuse_new_text(
            "a RANGE frame with an offset cannot be ordered by a time; order it by unixepoch() or julianday()".into(),
        )
    }

    /// Refuses arithmetic on a TIMESTAMP or on the text of a date, for which SQLite would take the year alone.
    fn check_arithmetic(&self, operand_types: ValueType) -> Result<()> {
        if operand_types.intersects(ValueType::TIMESTAMP) {
            let subject = "arithmetic on a TIMESTAMP other than with datetime() or unixepoch()";
            self.refuse_types(StatementError::Unsupported(subject.into()))
        } else if operand_types.contains(ValueType::DATE_TEXT) {
            self.refuse_new_text(
                "arithmetic on date(), datetime() or current_date would use only the year; \
                 add an interval, as in current_date - interval '30 days', or subtract two results of julianday()".into(),
            )
        } else {
            Ok(())
        }
    }
}

/// Returns the union of the types of `expressions`.
fn unite_types<'e>(expressions: impl IntoIterator<Item = &'e Expression>) -> ValueType {
    expressions.into_iter().map(|expression| expression.value_type).collect()
}

/// Returns the operands whose index satisfies `filter`.
fn select_operands(
    operands: &mut [Expression],
    filter: impl Fn(usize) -> bool,
) -> Vec<&mut Expression> {
    let selected = operands.iter_mut().enumerate().filter(|(index, _)| filter(*index));
    selected.map(|(_, operand)| operand).collect()
}
