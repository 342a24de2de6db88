# One SQL front end

## Problem

0.1.0 rewrote SQL as tokens and took the type of a column from its bare name. `sql` and `migrate` each did so in
their own way. A `DELETE` matched other rows when a second table had a column of the same name, and a migration with
`LIMIT 0, 1` in a subquery deleted every row. Both came from editing text whose meaning was unknown.

## The parser

| Option | Finding |
|---|---|
| `sqlite3-parser`, after translating PostgreSQL's syntax as tokens | The translation must know where an operand ends, which is how `a ~* b ->> 'c'` went wrong. The crate also rejects `VALUES (DEFAULT)`, and its printer swapped the operands of `LIMIT`. Not built |
| Recursive descent over the existing lexer (chosen) | Only queries and DML are needed. The extensions are ordinary operators, and SQLite itself is the oracle in tests |

## What SQLite receives

| Option | Finding |
|---|---|
| The user's text with patches | SQLite resolves the names again, so each rewrite must prove that it captures none. Not built |
| The printed tree, with unique aliases and qualified columns (chosen) | SQLite runs exactly what was typed and analyzed. A mistake in the resolver shows as other rows in the round-trip test |

Four details were not obvious. All came from reading SQLite's source.

- An alias cannot be replaced by its expression. `count(*)` moved into a subquery counts that subquery's rows, and
  `5` moved into `GROUP BY` is a column number. The printer refers to the result under a generated name.
- The first plan printed views as `NOT MATERIALIZED` common tables. SQLite pushes no condition into a common table
  that is used twice, whatever its hint, so a view is printed in place.
- The merged column of `FULL JOIN ... USING` has the affinity of its first input, which a written `coalesce` lacks.
  A cast or a compound subquery restores it. Nothing restores its collation, so that case is refused.
- SQLite has no `LATERAL`, so `SET (a, b) = (SELECT ...)` packs the row into one blob, and the engine unpacks it.

## Checks

Each of three generators made 1,000,000 queries, which ran in plain SQLite as written and as printed:
`ANABRANCH_ROUND_TRIP_COUNT=1000000 cargo test -p anabranch-frontend round_trip`. CI runs the first 20,000 of each.

| Queries | Valid, with equal rows | Reported as different |
|---|---|---|
| Chains of operators | 968,915 | 0 |
| Colliding names in all clauses and join forms | 202,377 | 0 |
| The same with mutated tokens, where only rows are compared | 37,375 | 0 |

The first such run reported seven queries, whose seeds CI now always runs. Five are deliberate refusals; two of those
had a misleading message. One is an `ORDER BY` term that only SQLite refuses. The last had other rows, because its
`HAVING` tests a bare column. The test accepts such rows only if SQLite returns them for the original text under
another plan.

A later check used about 450 statements that were written for idioms and boundaries, and compared them with 0.1.0.
It found what the generators could not:

| Finding | Fix |
|---|---|
| In `SELECT date(t) AS d ... WHERE d = '2026-03-01' UNION ALL SELECT t ...`, the alias saw the converted result and matched nothing | The printer writes the unconverted copy for such an alias |
| A `LEFT JOIN` or `EXISTS` on `text = uuid` was quadratic: over 8 s of CPU for 10,000 rows, where 0.1.0 took 0.02 s | A redundant `MATCH` condition reaches the table, whose join index hashes normalized values: 0.07 s. A collation would have leaked into enclosing expressions again |
| A strict `CAST(x AS NUMERIC)` failed in a default that 0.1.0 had published, and the node did not start | It reads text as SQLite does |
| The new casts and the new spelling of a REAL changed the default that existing rows read, under an equal root hash | An applied migration keeps the old value, and a new one is refused if the two differ |

Earlier runs found two mistakes in the resolver, a false ambiguity beside joins in parentheses and
`x IS TRUE COLLATE nocase`, and a panic on row values of different widths.

The runs also showed where SQLite 3.55 captures names itself. The front end does not copy these:

- In `SELECT * FROM (u LEFT JOIN w USING (a)) AS w CROSS JOIN t USING (a)`, the first column comes from the inner `w`.
- `TRUE` in a view can resolve to a column named `true` in a query that encloses the view's use.

## Cost

`cargo run -p anabranch-sql --example preparation` runs statements that no cache has seen. It was built with
`opt-level=3` in the dev profile. Times are the least and the median of seven alternating runs at a load average
near 80, so the instruction counts from Callgrind are the better comparison.

| Statement | 0.1.0, µs | Front end, µs | Instructions |
|---|---|---|---|
| The first of a process | 596, 627 | 675, 794 | Not separated |
| Point query, 1 column | 14, 15 | 14, 20 | +13% |
| Point query, 20 columns | 35, 36 | 29, 44 | +11% |
| Point query on a view of 20 columns, at first | 20, 29 | 33, 51 | +70% |
| The same, with the view cached and pruned | | Not timed | −26% |
| Point update | 36, 39 | 16, 24 | −45% |
| Insert of 1 row | 16, 16 | 10, 15 | −20% |
| Insert of 100,000 rows | 736,000, 829,000 | 706,000, 884,000 | −14% |

An update is cheaper because its read columns come from the tree, where 0.1.0 prepared two more queries. A view cost
more because it was parsed twice for each new statement, where SQLite had kept its tree. A connection now keeps its
resolved views, and the printer omits the plain columns that nothing uses. The two were measured only together.
A repeated statement uses its cached plan and pays none of this.

## Stack

An expression at the depth limit overflowed a stack of 1 MiB at `opt-level=1`, and a program that embeds the library
may build it without optimization. Lowering the limits would refuse statements that 0.1.0 ran. The parser, the resolver
and the printer therefore grow the stack with `stacker`, from a depth of 16.

## The exact rules

The manual states these rules more briefly. Their details at commit 96a49a3e were as follows.

A statement takes this path whether it comes from the command line, a PostgreSQL client or a migration.

1. `frontend` parses the text once and binds each name by SQLite's rules. The result is a tree in which a
   column is a FROM item and an index, and every expression has a type.
2. Where text meets a `TIMESTAMP`, `UUID` or `BOOLEAN`, the tree gets a conversion. An operation that has no
   meaning for its types is refused here, before anything runs.
3. An INSERT, UPDATE or DELETE becomes the query that yields its keys and new values. Parameter and result
   types, the columns that are read and a migration's determinism check all come from the same tree.
4. The printer gives every item a unique alias and qualifies every column, so SQLite cannot bind a name
   differently. SQLite plans and runs that query over read-only virtual tables.
5. `sql` writes the resulting rows and enforces the constraints.

| Syntax | Result |
|---|---|
| `x::type` | Converts, or fails with a type error. `::text` gives PostgreSQL's spelling of a `TIMESTAMP`, a `REAL` or a `::jsonb`. `::int` rounds, a tie to even if `x` is a `REAL` column or a `float8`. `::date` gives midnight UTC, which is spelled as a date in text and in JSON. `::numeric` gives a `REAL` |
| `CAST(x AS type)` | SQLite's lenient cast for `INTEGER`, `REAL`, `TEXT` and `BLOB`; otherwise as `::`. `NUMERIC` reads text leniently and gives a `REAL` |
| `TIMESTAMP '...'`, `DATE '...'`, `UUID '...'`, `JSON '...'` | As `::` |
| `~`, `~*`, `!~`, `!~*` | `REGEXP`, with its precedence; `*` ignores case and `!` negates. A statement fails if the match depends on whether `.` matches a line break |
| `ILIKE` | Ignores the case of all letters, and a backslash escapes the next character |
| `public.t`, `pg_catalog.f()` | The prefix is ignored |
| `OFFSET n` alone, `LIMIT ALL`, `FETCH FIRST n ROWS ONLY` | As `LIMIT` and `OFFSET` |
| `(query) UNION (query)`, `AS t (a, b)`, `LATERAL (query)` | As in PostgreSQL. A lateral query has at most 100 columns, and its rows are held in memory |
| `FOR UPDATE`, `FOR SHARE`, also with `SKIP LOCKED` | The transaction takes the clone's lock until it ends, and continues on the newest rows. To exclude other clones, use a claim |
| `E'...'`, `$tag$...$tag$`, `ARRAY[...]`, `type[]`, `a[1]` | Refused, except by `serve` |
| `::varchar(n)`, casts to other types | Refused |
| `::float4` of a value that needs 64 bits; `::char` of several characters; a literal with an offset other than zero before `::date`; `t::date` compared with a time of day; the escape format of `bytea` | Refused |
| An array of dates as a result or as text; the text or `%` of a fraction that `extract` yields; `(a) UNION (b) INTERSECT (c)` | Refused |

### JSON

A value of type `JSON` has the operators of PostgreSQL's `jsonb`. On `TEXT`, and with a path such as `'$.n'`, `->` and `->>` are SQLite's.

| Expression | Result |
|---|---|
| Comparisons, `ORDER BY`, `GROUP BY`, `DISTINCT`, `UNION` | By value, so `metadata -> 'n' > '9'` compares numbers, and the order of keys does not matter. `<` and `ORDER BY` on a whole column need `::jsonb` for that; without it they use the text, and `serve` refuses them. These use no index. Keys and `UNIQUE` compare the text |
| `metadata -> 'n'` | JSON. Comparing it with an SQL number is refused |
| `metadata ->> 'n'` | Text where it is compared with text or used as text, so `metadata ->> 'done' = 'true'` finds a JSON `true`. Elsewhere it is SQLite's value, so `metadata ->> 'n' > 9` compares numbers. The first is refused if a subquery computes the value |
| `x::jsonb ->> 'n'` | Always text. Comparing it with a number is refused |
| `a \|\| b`, where the other operand is JSON, a parameter or a literal document | Merges objects and joins arrays |
| `json_set(metadata, '$.labels', $1::json)` | Nests the value. A column needs `json(column)`, as in SQLite |
| `#>`, `#>>`, `@>`, `?`, `?\|`, `?&`, `jsonb_typeof` | As in PostgreSQL. They use no index |
| `json_build_object`, `json_build_array`, `json_agg`, `to_json`, their `jsonb` forms, and `row_to_json` | As in PostgreSQL, apart from whitespace. The last three also take the name of a FROM item, unless an outer join can omit its row |
| `-`, `<@` and the other operators | Refused |

If SQLite's merging of subqueries, views and common table expressions would add over 250,000 expressions to a
statement or reach a depth of 2,000, the larger ones are computed separately. Conditions outside them then use no
index inside them.
