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
