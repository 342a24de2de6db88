# DML as a query plus writes in Rust

## Problem

A writable SQLite virtual table gets no defaults, no upsert and no correct `RETURNING`. The starting
design had measured this and chose to rewrite DML as a SELECT with the `sqlite3-parser` crate.

## Parsing: clauses, not a syntax tree

This was the design of 0.1.0. It gave wrong rows, and [the front end](sql-front-end.md) replaced it.

| Option | Finding |
|---|---|
| `sqlite3-parser`, print the tree | Rejects `VALUES (DEFAULT)` and `x::int`. A printed tree also changes result column names. Not built |
| Split clauses at token level (chosen) | Expressions stay text, so SQLite is their only parser. The same lexer serves scripts, DDL and the chain hash |

Text in a SELECT can mean more than it did in the DML statement. Each case is closed and has a test:

- `SET n = max(n)` would make the query an aggregate. The SET expressions are also compiled inside a
  WHERE clause, where SQLite refuses aggregates. That compilation yields the columns that SET reads.
- `WHERE 1 GROUP BY x` and `WHERE 0 UNION ...` would extend the query. These keywords end a clause.
- A common table expression named like the target would hide it. The target is spelled `main.t`.
- With `excluded` as a second table, unqualified names are ambiguous. `excluded.x` is instead a hidden
  column of the one-row table that holds the stored row.

SQLite's authorizer does not report the columns of `USING` and `NATURAL` joins, so the read log takes the
union of its reports and the planner's used-column masks.

## Unique keys and foreign key actions

Checking row by row makes `SET id = id + 1` depend on the plan. A row whose new key is taken now leaves
the table and waits. Waiting rows are retried each time their number doubles.

Running `ON UPDATE CASCADE` per row would move the children of 1 to 2, and then again to 3. Looking up all
children in the statement's first snapshot fails differently: a row with two foreign keys in its primary
key has moved before the second action looks for it. Both were rejected on paper. Actions run in rounds,
one foreign key at a time, each against the snapshot at the start of its round.

## Large statements

Rows are applied in batches of 32 MiB. A batch of scattered index entries rewrites up to one leaf per row,
and every rewritten leaf is garbage after the next batch. A statement that outgrows one batch therefore
leaves its non-unique indexes behind and updates them once, by external sort.

1,000,000 rows, two indexes, in-memory chunk store, three alternating runs, load average 10 to 25:

| | Indexes per batch | Indexes at the end (chosen) |
|---|---|---|
| Insert | 7.7, 5.7, 4.8 s | 4.9, 4.5, 4.6 s |
| Update that changes one index | 7.5, 7.0, 7.3 s | 6.9, 6.9, 7.1 s |
| Delete | 4.3, 4.1, 4.2 s | 3.2, 3.1, 2.7 s |
| Peak memory, all written chunks included | 1.20, 1.18, 1.14 GB | 0.77, 0.76, 0.76 GB |

The gain in time is smaller than expected, because an index of this size has fewer leaves than a batch has
rows. It should grow with the table, which was not measured. Unique indexes still follow each batch, since
the next rows are checked against them. The remaining 5 to 7 µs per row is on one thread; a profile shows
mostly key comparisons and allocation. `import` has its own parallel path.

## The exact rules

The manual states these rules more briefly. Their details at commit 96a49a3e were as follows.

| Topic | Anabranch | SQLite |
|---|---|---|
| Subqueries, also in `RETURNING` and upserts | See the rows as they were before the statement | May see its writes |
| A common table with `random()` or `randomblob()` in `RETURNING` or an upsert | Refused. Read the written column, or that of `excluded` | Supported |
| Unique keys in `UPDATE` | Checked at the end, so `SET id = id + 1` and swaps succeed | Checked row by row |
| Foreign keys | Always enforced, at the end of each statement | Optional, and may be deferred |
| `INTEGER PRIMARY KEY` | An ordinary `NOT NULL` column; there is no `rowid` | Generates values |
| Primary key columns | `NOT NULL` | May be NULL |
| A `CHECK` expression that fails, or reads the clock | A violation | An error |
| `OR FAIL`, `OR ROLLBACK`, `INDEXED BY`, writes to views | Refused | Supported |

Foreign key actions are `NO ACTION`, `RESTRICT`, `CASCADE`, `SET NULL` and `SET DEFAULT`. As in SQLite,
`REPLACE` deletes the old row and so runs its `ON DELETE` actions; use an upsert to keep the children.
`RESTRICT` ignores children that the statement itself deletes or points elsewhere. For the rows that the statement
itself changes, it is checked before any other action runs.

A child belongs to the parent that it referred to before the statement. It therefore follows that parent once,
also when keys shift or swap and several foreign keys share a column. A statement fails if two cascades give one
cell different values.

### Derived keys

| Key | On insert | On update |
|---|---|---|
| Content key | Derived from the source columns. A supplied value must equal it, except in an import. If a row that has since been edited holds that key, or an identical one under `ON DUPLICATE KEEP`, the new row takes the smallest free ordinal | Never changes; assigning another value is an error |
| None declared | A hidden key that keeps insertion order and differs between clones | Never changes |

A DML statement buffers 32 MiB of rows at a time. It also keeps in memory the referenced keys that it
changes until their actions have run, the keys of the updated rows that actions can reach on several paths,
and the updated rows whose new unique key is still taken.
