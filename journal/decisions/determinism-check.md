# Proving that a migration is deterministic

**Superseded in part.** The proof remains. It now reads the resolved tree of [the project's own SQL front end](sql-front-end.md), and not `sqlite3-parser`.

**Problem.** One migration that gives different bytes on different clones ends convergence. In the work
tracker that we studied, 10 of the 13 migrations that write synced rows could, and its lint knew of two.

## Options

| Option | Verdict |
|---|---|
| SQLite's deterministic flag on functions | Rejected: it marks the date functions as deterministic |
| An allowlist in SQLite's authorizer | Kept as one layer. It sees no arguments, so `date('now')` passes, and so do `LIMIT` and `group_concat` without an order |
| Rely on key order: trees are sorted and plans use constant costs, so row order is a function of the rows | Kept as one layer. Alone it would make the query planner a part of the format |
| Run twice in different orders and compare | Not built: it tests today's rows, and late commits bring others |
| Append tie-breakers to every order | Not built: the result would be repeatable, but not one that the author chose |
| Static proof by functional dependencies | **Chosen** |

Every order rule reduces to one question: do these terms determine those? The closure starts from the
`ORDER BY`, `GROUP BY` or source key, and grows through equalities and unique keys. `LIMIT` needs the
order to determine the result columns, not the row, so `SELECT status ... ORDER BY status LIMIT 1` is
accepted. A scalar subquery is the same check with an empty order. The proof may use unique indexes
because constraints are verified after every statement.

Where SQL leaves a collision open and refusing would be unhelpful, a canonical rule decides: the smallest
encoding wins under `COLLAPSE`, `OR IGNORE` and `OR REPLACE`.

The analysis needs a syntax tree, and uses `sqlite3-parser`. SQLite prepares the text first, so a
disagreement between the two parsers about syntax is a refusal. The same pass yields the links that
propagation follows.

## Details that were easy to miss

- A nullable unique column does not order rows totally, but an equality on it finds at most one row.
- The `ON` clause of a `LEFT JOIN` determines the right side only once all its left inputs are fixed.
- `SELECT DISTINCT a ... ORDER BY id LIMIT 1` looks totally ordered, but the `id` comes from an arbitrary
  duplicate.
- `UPDATE t SET n = rank() OVER (...)` becomes a valid SELECT, whose result would depend on the batch.
- `json_each` has an `id` column that SQLite documents as subject to change.
- The case of unquoted words is outside the chain hash, so no key or row may depend on a name.

## What rests on the fixed plan alone

This section describes 0.1.0, and its premise was wrong; see [migration-compiler.md](migration-compiler.md).

The proof treats values that compare equal as interchangeable. These cases are not refused, and are
repeatable only because of key order and the pinned SQLite version: `1` against `1.0` in `min`, `DISTINCT`
or an order; a text key compared with a number; duplicate keys in a JSON object; an integer sum that
overflows in only some orders; and which of two failing expressions is reported. The instruction limit
of recursive queries is also approximate, so a query near it could fail on one path only.

Tests hold 44 refused and 23 accepted statements, and a vector for each allowed function. The vectors
include the conversion of REAL to text (`0.33333333333333332`), which any concatenation can reach.

## The exact rules

The manual states these rules more briefly. Their details at commit 96a49a3e were as follows.

Views and defaults may use the clock or randomness
as long as no migration evaluates them. CHECK constraints never may.

| Refused | Write instead |
|---|---|
| `random()`, `randomblob()` and any function that is not listed below | `REKEY` for keys |
| `CURRENT_TIMESTAMP`, `now()`, a date function without a time or with `'now'`, `'localtime'` or `'utc'` | A constant, or a column |
| Reading a local table to write a synced one | An ordinary commit |
| `LIMIT`, unless `ORDER BY` determines the result columns | End `ORDER BY` with the primary key |
| A scalar subquery or `UPDATE ... FROM` that may find several different values | A unique key of the same type, an aggregate, or `ORDER BY ... LIMIT 1` |
| A bare column in an aggregate query, unless `GROUP BY` determines it | `min()` or `max()` |
| `group_concat`, `string_agg` or `json_group_*` without a total order | `group_concat(x ORDER BY x)` |
| `sum`, `avg` or `total` of values that may be REAL | `sum(x ORDER BY x)`, or `CAST(x AS INTEGER)` |
| `row_number`, `lag` and the like, or a `ROWS` frame, without a total order | End the window's `ORDER BY` with the primary key |
| `min`, `max`, `DISTINCT`, `GROUP BY`, `UNION` or `ORDER BY` over values that may be 0 or 0.0, such as those from JSON, if the result shows which was taken | `coalesce(fee, 0.0)`, or `CAST(value AS TEXT)` |
| `DISTINCT`, `UNION` or a selected `GROUP BY` term of type `JSON`, whose equal values have several spellings | `CAST(x AS TEXT)`, or `min(x)` with `GROUP BY x` |
| `COLLATE` outside a comparison or `ORDER BY` | `lower()` |
| `UPDATE OR IGNORE`, `UPDATE OR REPLACE`, `ON CONFLICT DO UPDATE` | `UPDATE ... FROM`, then `INSERT OR IGNORE` |

If `'now'` reaches a date function as data, that row fails at run time.

`SELECT id + 1 FROM t ORDER BY id DESC LIMIT 1` is `max(id) + 1`, so it cannot give a key either. If a `LIMIT`
chooses among rows, the key must be a constant or, with a limit above 1, an unchanged column.

The check covers one file. If an earlier migration numbered a column that is now a key, a late commit that renumbers it
conflicts with the concurrent references to it.
