# Propagating late changes through a migration

**Problem.** After a schema switch, commits written on older versions keep arriving for days. Each must
reach the new version in well under a sync's 25 ms, and the result must equal migrating the whole
database again: the same trees, the same lineage and the same failure.

## Options

Only the chosen ones were built; the reasons against the others are analysis, not measurement.

| Question | Option | Verdict |
|---|---|---|
| What drives it | The commit's changeset | Rejected: a caller that skips or repeats a changeset corrupts the base silently, and a rewind needs inverse changesets |
| | The tree difference between the run's input and any other | **Chosen.** A run is a value, and every step finds its own changes |
| Which rows are affected | Record the ranges that each row's query reads | Rejected: it stores an entry for each source row (50 million for a lookup from events), and SQLite evaluates `IN (SELECT ...)` once for all rows, which hides the dependency |
| | Delta rules for each relational operator | Rejected: a second query engine, which must agree with SQLite on NULL, affinity and every function |
| | Find equalities statically, follow them through indexes, and evaluate the original query again for those rows | **Chosen.** Analysis only has to over-approximate, and SQLite stays the only evaluator |
| What a row produced before | Store every produced row | Rejected: doubles a moved table |
| | Evaluate the old row on the step's old input | **Chosen.** The old trees are kept anyway, for the difference |

Cascades, key maps and rewritten references compile to ordinary `UPDATE` and `DELETE` steps over hidden
tables, so they needed no propagation code except for inverting a rekey's lineage.

Three refinements matter in practice:

- `x IN (SELECT ...)` is rewritten to a correlated `EXISTS`; otherwise one late row pays for the whole
  subquery. `NOT IN` needs a second test, because NULL is not in the empty set. The rewrite is kept only
  if it connects the table, since an unindexed correlated form is quadratic.
- A change matters only if it touches a column that the query reads. Editing a title does not recompute
  a recursive backfill of a blocked flag, and does not start SQLite at all.
- A failing batch is halved until one row is left, so the failure does not depend on batches, threads or
  memory. Where that would repeat an expensive query, propagation hands a failure to the bulk path.

## Measurements

`cargo run --release -p anabranch-migrate --example migration_benchmark DIRECTORY 6000000`: 6 million
events, 1 million issues, two indexes, 32 shared cores with a load average of 20 to 48. Ranges cover two
runs. A late change is one inserted event, 1,000 times, in a warm process.

| Migration | Bulk run | Late change, p50 | p99 |
|---|---|---|---|
| Add a column | 4 to 6 ms | 4 µs | 8 to 9 µs |
| Correlated count into issues | 0.6 to 1.4 s | 70 to 113 µs | 0.2 to 0.5 ms |
| Row-local update of events | 2.6 to 3.6 s | 224 to 307 µs | 3 to 18 ms |
| Delete events by a key lookup | 5.1 to 6.4 s | 120 to 140 µs | 0.2 to 0.4 ms |
| Rekey (three runs) | 4.7 to 5.6 s | 262 to 513 µs | 0.5 to 5 ms |

The lookup's bulk run is slow for its size: a profile puts key comparison and the node cache's shard
locks first, under 6 million point reads. The cause of the p99 outliers was not isolated.

Propagation equalled recomputation on 2,500 seeded chains with 12 rounds of edits each.

## Wrong guesses

- Constant inserts seemed to need no lineage. After `DELETE`, a constant row can take the key of an input
  row, and was then reported as its copy. Such steps are now traced.
- Evaluating only the changed groups of a `GROUP BY` seemed always cheap. With four groups in 50 million
  rows it would load a quarter of the keys, so large groups fall back to the bulk path.

## Open

A lookup by an expression is recomputed; it would need an expression index. Steps that are not connected
to a source table, and the bulk run of `GROUP BY`, use one thread and one checkpoint.

## The exact rules

The manual states these rules more briefly. Their details at commit 96a49a3e were as follows.

A migration compiles to steps. A late change passes through a step at a cost that follows the change
if every table that the step reads is connected to its *source table* by equalities between columns
of the same type. The source table is the target of an `UPDATE` or `DELETE`, or the first table in
the `FROM` clause of each operand of an `INSERT`'s `UNION ALL`.

| Shape | Example | A late change evaluates |
|---|---|---|
| Row-local, filter, type change, constraint | `UPDATE t SET b = lower(a) WHERE c > 0` | The row |
| Rekey, key change | `REKEY`, `SET PRIMARY KEY` | The row, its duplicates and the rows that refer to them |
| Move, one row to many | `INSERT INTO labels SELECT i.id, t.value FROM issues i, json_each(i.tags) t` | The row |
| Key lookup, join | `WHERE issue_id IN (SELECT id FROM issues WHERE kind = 'agent')` | The source rows that match the changed row |
| Correlated aggregate | `(SELECT count(*) FROM comments WHERE issue_id = issues.id)` | The matching source rows, each with its whole aggregate |
| `GROUP BY` or `DISTINCT` on a source column | `INSERT INTO totals SELECT kind, count(*) FROM events GROUP BY kind` | The groups that the row leaves and joins |

Where no index serves such an equality in either direction, the migration builds a hidden one. It is
kept for propagation and is not part of the new schema. Its entries have the size limit of any index.

Any other step is **recomputed** when a late change touches a column that it reads from a table that is
not connected. The result is the same, but the cost is that of the whole step, and most such steps
run on one thread. Late pushes that arrive together share one recomputation. `migrate check --run` lists such steps:

- recursive queries, and `ON DELETE CASCADE` through a self-reference;
- window functions, `LIMIT`, `UNION`, `INTERSECT`, `EXCEPT`, `RIGHT` and `FULL` joins;
- uncorrelated subqueries, and subqueries in `FROM` that aggregate (correlate them instead);
- lookups by an expression or an inequality (store the expression in a column first);
- `IN (SELECT ...)` outside a `WHERE` or `CASE WHEN` condition, and `NOT IN` over a nullable column.

A step also runs again in full if the change, or the rows that it affects, exceed 4,096 rows and
either a sixteenth of the table or one row per 4 KiB of the memory limit. So it does if the produced rows that it must
evaluate, including all that collide with them in one key, exceed half of the memory limit.
