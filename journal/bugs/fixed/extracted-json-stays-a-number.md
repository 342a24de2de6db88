# `->>` stayed a number in stored values, compound queries and `nullif`

## Who found it

The independent check of the clients, by a model.

## How it showed

`SET text_column = metadata ->> 'v'` stored `1` for `true` and `1.1` for `1.10`, in statements and in migrations. `EXCEPT` and `nullif` compared the number 7 with the text `'7'`, and `(x ->> 'v')::jsonb` respelled the value.

## Cause

`->>` yields SQLite's value until a use converts it to text, and those positions had no conversion.

## Fix

`typing/postgresql/spelling.rs` converts it in each of them. A column of a subquery cannot be converted afterwards, so it is checked row by row: text and integers other than 0 and 1 determine their spelling, and
anything else fails. A date that is stored in a TEXT column had the same omission, and now has no time. Migrations get this meaning in [dialect 3](../../decisions/dialect-3.md), and a new view that would need it is refused.

A constraint is not refused. A comparison of two results of `->>`, or with a column of a subquery, is still a listed difference.

## Attempts that failed

The first version passed the scripts, and the new generator then found 19 wrong answers in 2,500 statements. The type of `nullif($1, '')` or of a `CASE` does not show that it is text, so the conversion now looks at each
alternative. Storing `nullif` of two results converted only the first. Those that compared two results of `->>` are the listed difference, which the grammar now omits. Converting only the result of a grouped query let `true` and `1` form one group with an arbitrary text, so the key of the group is converted too.

## Cost

One more function call for each such value. Not timed.

## Tests

`sql/extracted_json_is_stored_as_number_text`, `extracted_json_in_except_misses_equal_text`, `extracted_json_in_nullif_misses_equal_text`, `release/migration_of_dialect_2_keeps_extracted_values`,
`postgresql_syntax.rs` of the engine, and `generated_expressions.rs` of the wire protocol.
