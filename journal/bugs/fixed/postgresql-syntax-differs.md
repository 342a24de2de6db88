# `jsonb`, `LIKE` and some casts silently differed from PostgreSQL

## Who found it

A model that tried Django, and a model that reviewed the manual.

## How it showed

`metadata -> 'n' > '9'::jsonb` omitted the row with 10, `metadata ->> 'done' = 'true'` matched nothing, `jsonb || jsonb` joined two texts, and
`title LIKE '%\_%'` found no row. Django sends all of these.

## Cause

JSON is text in SQLite, and the casts and operators that only PostgreSQL has were mapped to the nearest thing that SQLite has.

## Fix

The resolver knows the role of a text. A statement is translated, and a stored text is not, because nothing records which release stored it. A new migration, view,
constraint or default is resolved a second time, only to refuse what a statement would translate.

| Subject | Choice | Rejected alternative |
|---|---|---|
| Comparing and sorting JSON | A function that returns a key in the order of `jsonb` | A collation everywhere. SQLite passes an explicit collation to enclosing expressions, so `CASE WHEN a > b THEN title END` would have sorted titles as JSON. Only `DISTINCT` and compound queries use it |
| `->>` on a JSON column | SQLite's value, unless it meets text | Always text. That silently changes `->> 'n' > 9` and `ORDER BY` in existing programs, and refuses nearly every migration that reads JSON |
| `LIKE` through `serve` | A default escape character, added in the tree | Adding `ESCAPE` to the tokens, which do not show where the pattern ends |
| `~` and a line break | An error if the two readings differ | PostgreSQL's answer, which a stored constraint could not share |
| `::numeric`, `::real`, a seventh digit | They name Anabranch's own types, and keep their precision | Refusing them, which breaks `round(x::numeric, 2)` |

Of 55 Django 5.2 expressions, 42 then had PostgreSQL 15's answer. Three of the others showed one more cause: Django decodes `jsonb` itself but lets psycopg decode `json`,
so it could not read a JSON column at all, and turned the string `"10"` into a number. JSON is now sent as `jsonb`. That made it 45; seven of the
rest are refused, and three are listed differences.

## Attempts that failed

The first version ordered whole JSON columns by value, and refused every comparison of one with a literal in a migration. The generated tests, which require one result from
`sql`, a migration and plain SQLite, failed on `js12 < '[2,3]'`. Without a cast or `->`, a column now keeps the order of its text, and `serve` refuses that order.

It also refused `'...+02:00'::timestamp` everywhere. The same tests use that cast to convert to UTC, as the manual says, so only `serve` refuses it.

Reading `metadata ->> 'n' > $1` as text would have silently changed a program that binds a number without a type. That stays refused as ambiguous.

## Cost

A comparison of JSON parses both documents and uses no index. In a stored text, what depended on the data kept SQLite's meaning, until
[stored texts got a dialect](../../decisions/dialect-of-stored-sql.md). Django's `contains` ignores ASCII case, and its `icontains` does not fold other letters,
because `LIKE` and `upper` are SQLite's.

## Tests

`crates/pgwire/tests/pgwire/postgresql_syntax.rs` checks its expected answers against a PostgreSQL server, and compares 5,400 expressions over pairs of documents.
`crates/sql/tests/sql/postgresql_syntax.rs` covers stored texts. The scripts are `sql/jsonb_comparison_uses_text_order`, `sql/serve_json_operators_differ` and `sql/serve_like_ignores_backslash`.
