# Claim guards

## The problem

In 0.1.0 a claim guarded the `WHERE` columns of the rows that it changed. Three reproductions showed what that misses.
Two agents both passed `NOT EXISTS (... owner = 'x')` on different rows. A claim that left its matched row unchanged
had no guard, so its other writes were acknowledged. One that changed nothing at all never left the clone. The same
gap lost increments outside claims: `SELECT n` and then `SET n = 1` was a blind write.

## How the remote checks a range

| Option | Cost on the leader | Outcome |
|---|---|---|
| Send the SQL and run it again | The query, which may scan the table | Not built. It also cannot cover what an interactive program did with a result |
| Send a digest of the cells read, and scan again | What the claim read, which may be the table | Not built. Subtree hashes would be cheap, but they cover columns that were not read |
| Send ranges and columns, and test the missed commits against them | What the claim missed | Chosen for scans |
| Look each row up in the write index | One lookup for each row | Chosen for matched rows and reads by primary key, so that a clone that is far behind can still claim by key |

The missed commits do not give a row's old index entry, since an update lists only its own cells, and under `MERGE MAX`
its `before` is not even the head's value. The entries' effects do. The check undoes them on the current row.

`merge_pushes` of one claim of the top free issue, on 200,000 issues. The missed commits each change an unread column.
Medians of 51 runs in the test profile, with a load average above 100 on 32 cores, so only the counts are exact:

| Missed commits | Chunks read, cold | Time |
|---|---|---|
| 0 | 9 | 0.05 ms |
| 20 | 11 (9 on 1,000 issues) | 0.17 ms |
| 200 | 18 | 1.1 ms |
| 2,000 | 112 | 11 ms |

The first limit was 2,048 missed commits. 11 ms on the pipeline's thread is more than a whole sync, so it is now 1,024;
beyond it the claim is stale without a check, and the script runs again after a pull. The guard has 50 bytes. With an
order that no index gives, the claim probes the blockers of every issue, and the guard has 8.8 kB on 1,000 issues and
3.2 kB on 200,000, where the ranges had been joined.

## The guard is not in the commit

0.1.0 stored guards in the row writes. Ranges there would be sent to every clone and kept for ever, and a merge between
branches needed a rule not to judge a claim twice. As a field of the push they need neither. The price is that a claim
is merged alone instead of in a batch, because the check needs the effects of all commits before it.

## Wrong guesses

- *Every read goes through a cursor.* The simulation runs each accepted claim again on the oracle's rows and compares
  the results. Its first run failed at seed 64: `count(*)` reads the tree's row count. Unique lookups, foreign key actions,
  upserts and `RETURNING` also read without a cursor.
- *An assignment reads nothing.* `SET owner = 'ann'` on a stale `'ann'` writes nothing, so the claim was acknowledged and
  the row stayed Bob's. An unchanged assigned cell is now guarded.
- *Every claim is a commit.* A crash test repeats a finished claim and found a second, empty commit. An agent that polls
  for work would have filled the log. A claim that matches no row is now checked but not logged.

## Avoiding needless reruns

A scan also records the equalities that SQLite passed but no index served, and an increment of a `MERGE SUM` column is
no read. Without those two rules, any two claims with an unindexed `NOT EXISTS (... agent = me)` or a shared counter would
make each other stale, and only one would win in each round. With them, 16 processes made 80 such claims of different
rows at once and all succeeded. The variant without them was not run.

16 processes that each claim the top issue of 200,000 until they have 10 took 1,056 attempts for the 160 issues, each
claimed once. All of them choose the same row, so no guard can improve that.

## The cost of recording

Instructions of one `anabranch sql` process under Valgrind, in the test profile, on 20,000 rows:

| Statement | Not recorded | Recorded |
|---|---|---|
| A self-join with one key lookup for each row | 244 million | 258 million |
| An update of every row | 481 million | 516 million |

A statement outside a transaction, a read-only transaction, and a script in which no write follows another statement record
nothing.

## The exact rules

The manual states these rules more briefly. Their details at commit 96a49a3e were as follows.

A changed cell counts
as read if the `WHERE` or `SET` of its statement uses that column, also through a subquery or a view, or if an
earlier statement of the transaction read the cell. A search that found no row has read the cells of a row
that the transaction then inserts there, except for the sources of a content key. These reads stay with a row
whose primary key changes before the commit, and with a key whose row `REPLACE` writes again. A use of `before` or `after`
reads all cells of the row of `anabranch_history`, and of the tables of `anabranch_diff`.

An `INSERT` that computes its values from its own table, as with `max(id) + 1`, has read all their cells, unless the table has a
content key. So has one that follows a query of its transaction for the greatest integer key, or for all keys. A read in an
earlier transaction does not count, and neither does a separate `count(*)`. An upsert records the reads of its `SET` also when it inserts. After more than 1,024 separate ranges or 4,096
matched rows of one table, further rows of that table count as read. A claim guards all
of these reads.

A column with a merge rule that only `SET` read makes a claim stale instead of lost. An increment such as
`SET n = n + 1` of a `MERGE SUM` column does not read `n` at all, so any number of claims can share a counter.
Any other assignment to it, such as `SET n = 0`, reads it.

If an index gives the order of a search with `LIMIT`, the search guards only the rows up to the one that it found, so a new issue
further down does not affect it. Without such an index it guards every row that it sorted.

A claim that matches no row makes no commit. Local tables and system tables are not guarded, except for the cells of a history or a diff. A claim can
change at most 10,000 rows or 4 MiB of one table.

A claim that reads only by primary key is always checked exactly. One that searches a range can also be
stale although its rows are unchanged: if its clone has missed more than 1,024 commits or 1 MiB, a larger
change of that table than a claim can make, or certain late commits, or if it read more than 1,024 ranges
of one table.
