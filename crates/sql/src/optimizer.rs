//! Rewrites that give users' queries better plans and the same rows.

use anabranch_frontend::{
    Expression, ExpressionKind, Operator, Query, Select, Source, TableRows, ValueType,
};

use crate::sqlite::ROW_COUNT_FUNCTION;

/// Makes a join with several subqueries sort its result, instead of scanning a table for its order.
///
/// SQLite assumes that each join with a subquery yields 20 rows for one. After three, it prefers
/// a scan of a whole table in the requested order to sorting what may be 50 rows. Under `LIMIT`
/// such a scan can stop early, so it stays possible. See `journal/decisions/join-order-estimate.md`.
pub(crate) fn force_sort(query: &mut Query) {
    const MIN_SUBQUERY_COUNT: usize = 3;
    let joins = query.get_select().into_iter().flat_map(|select| select.from.iter().skip(1));
    let subquery_count =
        joins.filter(|join| !matches!(join.item.source, Source::Table(..))).count();
    if subquery_count >= MIN_SUBQUERY_COUNT
        && query.limit.is_none()
        && let Some(key) = query.order_by.first_mut().map(|term| &mut term.expression)
        && let ExpressionKind::Column(_) = key.kind
    {
        let kind = ExpressionKind::Operation(Operator::Plus);
        *key = Expression::new(kind, vec![key.clone()], key.value_type);
    }
}

/// If `select`, an arm of `query`, is `SELECT count(*) FROM t`, returns the SELECT that reads the
/// count which the tree of `t` keeps.
pub(crate) fn replace_row_count(query: &Query, select: &Select) -> Option<Select> {
    let Select { results, from, filter: None, group_by, having: None, .. } = select else {
        return None;
    };
    let ([result], [join], []) = (&results[..], &from[..], &group_by[..]) else { return None };
    let Source::Table(table, TableRows::All) = &join.item.source else { return None };
    let is_count = matches!(&result.expression.kind, ExpressionKind::Call(call)
        if call.is_aggregate && call.name == "count");
    // The ORDER BY of a single arm can refer to the table.
    let has_own_order = query.arms.len() == 1 && !query.order_by.is_empty();
    if !is_count || has_own_order || result.expression.list_children().next().is_some() {
        return None;
    }
    let kind = ExpressionKind::Number(table.id.to_string().into());
    let arguments = vec![Expression::new(kind, Vec::new(), ValueType::INTEGER)];
    let count = Expression::from_call(ROW_COUNT_FUNCTION, arguments, ValueType::INTEGER);
    Some(Select::new(vec![count.into()], Vec::new()))
}
