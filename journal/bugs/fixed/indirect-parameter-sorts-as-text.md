# A parameter from a subquery was sorted as text among numbers

## Who found it

The tester of the clients, a model. The README listed it without a test.

## How it showed

`SELECT max(coalesce(column1, 20)) FROM (VALUES ($1), (NULL))` returned 7 for the untyped parameter 7.

## Cause

A literal number gives no type to a parameter that comes from a subquery, [since it does not rule out a fraction](indirect-parameter-types.md).
The parameter stayed text, which SQLite orders after every number and never takes as equal to one.

## Fix

If rows are also sorted, grouped or deduplicated by that parameter, a value that looks like a number fails with `42P18`, and the hint names the cast.
That covers `min`, `max`, `ORDER BY`, `GROUP BY`, `DISTINCT`, windows and compound queries. Comparisons already gave it a type or failed.

## Attempts that failed

The first version missed a parameter that `nullif(column1, '')` had made text, as a model tester found (`sql/nullif_parameter_sorts_as_text_among_numbers`).
Refusing every such parameter would refuse the bulk `UPDATE` of `bulk_update_with_coalesce_refuses_fraction`, whose result is right.

## Cost

Such a statement needs a cast. PostgreSQL refuses it too. Elsewhere the parameter is still text, so `json_object` makes a string of it.

## Tests

`indirect_parameter_is_not_sorted_as_text_among_literal_numbers` in crates/pgwire/tests/pgwire/portals.rs, and the script
sql/indirect_parameter_sorts_as_text_among_numbers.sh.
