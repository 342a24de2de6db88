# Generating statements with one meaning

**Problem.** 0.1.0 compared simple random queries with SQLite, and a fixed list of statements between `sql` and
migrations. Neither reached the faults that swapped values between rows or emptied a table.

## Design

| Question | Choice | Alternative, not built |
|---|---|---|
| How to spell one statement in three ways | Run the generator three times from one seed, with a second random source for names and synonyms | A tree with three printers, which would repeat the front end |
| How to rename without changing the meaning | The generator tracks scopes, and qualifies a name only where it must or by chance | Qualifying every name, which would test no resolution |
| How SQLite can show a statement the rows from before it | It reads one database and writes an attached copy | Never reading the target, which excludes most real migrations |
| How to test the determinism check | 15% of the statements may leave an order open. If a migration accepts one, SQLite must agree, with its rows in descending order and without secondary indexes | |

## Faults in 0.1.0

Seeds `0..2000`, which are 100,000 statements, gave 2,341 faults. 876 of them are silently different rows. The first
check that a statement fails is the one that counts.

| Check | Other rows | An error on one side |
|---|---|---|
| `sql` against SQLite | 55 | 333 |
| `sql` with colliding names | 259 | 513 |
| A migration against `sql` | 495 | 541 |
| A migration with colliding names | 29 | 78 |
| A propagated change against `sql` | 38 | 0 |

The rows for migrations include differences that 0.1.0 documented, such as `REPLACE` without `ON DELETE`.

The first version of the generator missed the known fault with `LIMIT 0, 1`. That fault needs a subquery in which
every table is linked, which random queries almost never are. It now has a production for the first row of each group.

## Faults that nobody knew

| Fault | First seen within |
|---|---|
| A common table named like the target captured the `LIMIT` of a migration's DELETE | 100,000 statements |
| `a LEFT JOIN b ON a.x IS NULL` lost rows of `a`. The scan used the condition without asking for an argument, which is how SQLite learns that a plan relies on it | 20,000 |
| `(a, b) IN (... EXCEPT VALUES ...)` lost matches, because SQLite drops the unindexed element from the subquery. Its own tables have this fault too | 600,000 |

The last two were present on the new front end as well. Two other reports came from the reference. SQLite assigns the
constants of a `DISTINCT` row that `OFFSET` skipped, and its foreign key actions can change a row before the same
UPDATE computes that row's values. The reference now avoids these and the fault with `EXCEPT`.

## Limits

45% of the statements change no row. No expression can fail, and no statement has parameters. The tables have about
seven rows, so the paths for large tables are left to other tests.

## Results at commit 96a49a3e

Seeds 0 to 19,999 are a million statements, and take about 85 minutes of CPU time.

None of those statements fails a check. 406,116 change rows, 445,519 change nothing, and 37,295 violate a constraint.
Migrations refuse the other 111,070, and `sql` refuses only the last one in this table:

| Cause | Statements |
|---|---|
| A key depends on other rows | 27,741 |
| `ON CONFLICT DO UPDATE` | 22,980 |
| A subquery, join, aggregate or `LIMIT` is not proven to be independent of row order | 22,604 |
| Ordered rows may collide under `OR IGNORE` or `REPLACE` | 19,106 |
| `REPLACE` or a change of a key meets an unsupported foreign key action | 9,548 |
| `COLLATE` can make values tie | 6,507 |
| An integer and a real can tie | 1,643 |
| `OR IGNORE` or `REPLACE` meets a UNIQUE index at run time | 940 |
| `USING` in a `RIGHT` or `FULL` join names a column that has a `COLLATE` | 1 |
