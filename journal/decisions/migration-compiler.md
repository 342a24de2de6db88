# Compiling migrations from the resolved tree

**Problem.** The compiler of 0.1.0 cut statements apart as text, parsed the pieces with a second parser and
resolved names itself. `UPDATE t ... FROM a JOIN b USING (id)` joined `b` with `t`, and reprinting
`LIMIT 0, 1` swapped the operands and deleted every row. The replacement had a second constraint: stored
databases still pass late commits through their published migrations, so whatever 0.1.0 compiled correctly must
give the same rows and lineage.

## What was replaced

| Part | Now |
|---|---|
| Name resolution and integer inference | The front end's tree and types. The analysis keeps its own terms, because it needs separate facts for each use of a view |
| UPDATE, DELETE and INSERT as queries | The front end's lowering. The compiler marks the first table as the source and appends the key |
| `IN` as a correlated `EXISTS` | An edit of the tree |
| Foreign key actions | `ForeignKey::get_effect` states them once. A migration turns each effect into an ordinary statement |
| `RENAME` in views and constraints | The resolver reports which tokens denote the object |

Running the transaction's row writer inside a migration would have left one executor of foreign key actions. It
was rejected on paper: it can neither run in parallel nor propagate, and it records no lineage.

The first plan kept SQLite's `ALTER TABLE` for renames. That needed the old dialect translator, a second text
rewriter of 365 lines whose output no longer meant the same as its input. With the resolver the result can also
be checked: the same tokens must denote the object afterwards. That catches a new name which captures an outer
column, or which `NATURAL` would join.

## Ties

0.1.0 assumed that a fixed plan makes a tie between 0 and 0.0 repeatable. It does not: a repeated scan switches to
a hash index with another row order, so a bulk run and a propagation differ.

| Option | Verdict |
|---|---|
| Refuse `min`, `DISTINCT` and the others over mixed numbers | Rejected: `SET fee = (SELECT min(coalesce(fee, 0)) ...)` is common and correct, because a REAL column stores both alike |
| Break ties by type | Rejected: it changes published results, and `DISTINCT` and `UNION` have no hook for it |
| Fail at run time on a whole REAL | Rejected: a price of 5.0 in a late commit would become a conflict |
| Mark the value as tied, and refuse where the difference can show | **Chosen** |

The closure now separates equal from identical. The same distinction covers a `COLLATE` that escapes from a
condition into the result of `iif`. Rereading the proof showed one more hole: a one-row subquery under `LEFT JOIN`
counted as identified, although it is NULL for some rows.

## Keys that depend on other rows

Refusing window functions in key columns would miss a correlated `count(*)`, `max(id) + 1`, and a number that
waits in another column until `SET PRIMARY KEY`. The compiler therefore follows such values from step to step and
checks the final schema. A numbered staging table that is dropped again is accepted. So is a lookup by a unique
key, without which no junction table could be filled.

## Three classes of migration

One rule for new and published migrations would have stopped late commits at migrations that 0.1.0 documented and
that recompute safely. There are three classes:

| Class | New | Published |
|---|---|---|
| Correct | Accepted | Propagates |
| The statement itself mixes number types, or numbers a key | Refused | Compiles for its schema and lineage, and is never recomputed |
| Ties only if the data spells one number in two ways; a content key over an aggregate; `REPLACE` without `ON DELETE`; an ordered `INSERT OR IGNORE` | Refused | Propagates |

## Comparison with 0.1.0

One program, built against both releases, ran 100,000 generated migrations: 70,000 single statements, and
30,000 of three statements with DDL among them. It compared root hashes and lineage before and after a late
change, the lineage map, the schema and the steps. 0.1.0 accepted 80,877, and all of those still compile.

| Result | Migrations |
|---|---|
| Identical | 75,975 |
| Identical, except that a renamed view keeps its `::` casts | 1,164 |
| Same rows and lineage, other steps: 0.1.0 misread `USING` (81), or drew a link from a NULL test in an `ON` clause (6) | 87 |
| Other rows: `LIMIT a, b` (247), a NULL test in an outer join (37), `USING` (35), typed comparisons (46) | 365 |
| Other rows, because `flag::text` is now `true` | 199 |
| No longer recomputed: a key depends on other rows (about 3,000), or the result on the plan | 3,087 |

The causes were assigned by patterns in the text, and the shortest examples of most patterns were read. The
comparison also found three needless differences in the new code: it correlated `IN` in the results of an INSERT,
ordered link conditions differently, and let a `COLLATE` in a `FILTER` count for the aggregate's result. 194
migrations are kept as test vectors, with the digests that 0.1.0 computed.

`migration_benchmark` with 1,000,000 events took 33.1, 32.4 and 34.7 s of CPU time in 0.1.0, and 32.9, 32.2 and
33.3 s now. The runs alternated at optimization level 2, under a load average of 120.

## What remains

- An unordered `INSERT OR IGNORE ... SELECT` with colliding rows keeps the smallest in a migration, and the first in
  a transaction. SQL allows both, and refusing it would refuse the usual way to remove duplicates.
- The plan can still decide whether an expression fails, for example an integer sum that overflows in one order.

## The exact rules

The manual states these rules more briefly. Their details at commit 96a49a3e were as follows.

Files of other tools are treated as follows.

| File | Outcome |
|---|---|
| It has a statement after `-- +goose Down`, `-- migrate:down`, `-- +migrate Down`, or the like marker of tern, MyBatis, Play or node-pg-migrate, or after a heading such as `-- Down` or `-- Rollback` | Refused. Delete that section |
| It has a statement before its Up annotation, or `-- +goose ENVSUB ON` | Refused |
| `NNNN_name.down.sql`, `.undo.sql` or `.rollback.sql` | Ignored beside another file with its number, and otherwise refused |
| It has `PRAGMA foreign_keys = OFF`, as Prisma writes for SQLite | A dropped table's foreign keys pass to the next table of its name, and are checked when they are on again. A statement that would skip a foreign key action is refused |
| It has `PRAGMA defer_foreign_keys` or `foreign_key_check` | That is ignored, because each statement is checked |

A file that is already published keeps its result, which includes that of its Down section.

A schema version is identified by its number and its *chain hash*, which covers the tokens of every
file up to it. The file name, a byte order mark, line endings, whitespace, comments, empty statements
and the case of unquoted words do not affect the hash. CRLF or CR inside quotes is read as LF.
If a clone's file spells a name in another case than the published one, the clone takes the remote's spelling
when it syncs.

A referring column follows the old value's new one. The migration fails for a child whose value no parent has, which is possible
if another column of its foreign key is NULL. It also fails if `USING` gives one value of a composite key several new ones.

Columns that refer to `id` through foreign keys are rewritten, also through chains of keys and
self-references. The key of a self-referring row is derived from the old value of the reference.
Under `COLLAPSE`, children that then share a primary key collapse too.

A column without a foreign key keeps the old keys. `migrate check --run` names it, under `undeclared_references` in JSON, if any of its
first 1,000 values is an old key, or over half of them if the keys are integers.

An
expression error in a recursive query or in an aggregate over a table names no row. A recursive query
fails after 100 million SQLite instructions plus 5,000 for each row of the tables that it reads, so a
cycle in the data cannot make it run forever. It also fails if its rows grow too much, as a path does on a cycle. The bytes
by which each row exceeds the longest starting row plus 8 KiB may total 512 MiB, plus 16 KiB for each row and 32 bytes for
each byte of those tables.

A query fails with `disk_full` if SQLite's temporary files leave less than 256 MiB and less than a tenth of the free space.
`SQLITE_TMPDIR` chooses their directory.
