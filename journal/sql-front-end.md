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
| Colliding names in all clauses and join forms | 202,376 | 7 |
| The same with mutated tokens, where only rows are compared | 37,375 | 0 |

So that run fails. Five of the seven are deliberate refusals, and one is an `ORDER BY` term that only SQLite refuses.
The last has other rows, because its `HAVING` tests a bare column, which comes from an arbitrary row.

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
| Point query on a view of 20 columns | 20, 29 | 33, 51 | +70% |
| Point update | 36, 39 | 16, 24 | −45% |
| Insert of 1 row | 16, 16 | 10, 15 | −20% |
| Insert of 100,000 rows | 736,000, 829,000 | 706,000, 884,000 | −14% |

An update is cheaper because its read columns come from the tree, where 0.1.0 prepared two more queries. A view costs
more because it is parsed twice for each new statement, where SQLite had kept its tree. Omitting its unused columns
should recover a part of that and was not tried. A repeated statement uses its cached plan and pays none of this.

## Stack

An expression at the depth limit overflowed a stack of 1 MiB at `opt-level=1`, and a program that embeds the library
may build it without optimization. Lowering the limits would refuse statements that 0.1.0 ran. The parser, the resolver
and the printer therefore grow the stack with `stacker`, from a depth of 16.
