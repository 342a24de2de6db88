# An untyped parameter was compared as the wrong type

## Who found it

The clients report and the leads report, by models.

## How it showed

`sql/untyped_parameter_in_subquery_stays_text`, `sql/untyped_parameter_with_two_types` and
`sql/number_parameter_in_coalesce_compares_with_timestamp`. Each `DELETE` removed wrong rows.

## Cause

Inference and its checks saw a parameter only as a direct operand, and kept the first type that any use called for.

## Fix

The front end finds the parameters that a value can yield through subqueries, common tables and alternatives. A
comparison, a condition or a set operation gives all of them its type, or marks them as ambiguous.

A parameter that is also used as text must have its canonical spelling. One that became text first must not look like a
number if it is compared with a computed one. Both fail with `42P18`.

## Attempts that failed

The first fix followed subqueries for comparisons but not for text uses, so `007` became `7` in a `LIKE` or an
assignment (`subquery_parameter_loses_spelling`). It also took every column of a view for one without affinity, and
refused a search by title or ID (`view_column_refuses_parameter`). An independent tester, a model, found both.

## Cost

A parameter that is compared through a subquery is now described with that type instead of `text`. No format changes.
The speed was not measured.

## Tests

`crates/sql/tests/sql/type_mismatches.rs`, and `parameter_that_is_also_text_keeps_its_spelling_or_is_refused` in the
pgwire crate.
