# Testing the fixes of claims, commit modes, imports and backups

## Question

Do the fixes from `c484b311` to `281f2200`, and `b1148e97`, hold? Are the simulation's new pinned counts and the tests that changed beside them as strict as before?

## Method

A model that wrote none of these changes read them, and ran the unchanged programs as separate processes for about 15 minutes, on a loaded machine. It used psycopg, asyncpg,
node-postgres and psql, and compared the answers with those of the build before the fixes. The Python package was a build from shortly before `8cc352c3` was committed.

## Results

It found no bug that a fix had caused, and three that a fix had left:

| Script | Bug |
|---|---|
| `remote/claim_ignores_pulled_commit_without_writes` | A claim that had read the log [was acknowledged](../bugs/fixed/claim-ignored-commit-without-writes.md) if its own clone got a commit without writes meanwhile. It is fixed |
| `remote/claim_ignores_constraints_of_undone_write` | A claim that inserts a row and deletes it again is acknowledged, although the remote's rows would refuse the insert. The [decision](../decisions/reads-of-discarded-writes.md) named this limit. It was [fixed later](../bugs/fixed/claim-ignored-replaced-write.md) |
| `sql/python_date_in_coalesce_is_stored_with_time` | `SET day = coalesce(?, day)` stores a date in a `TEXT` column with a time, and so does `CASE`. A literal with `::date` has the same result. It was [fixed later](../bugs/fixed/date-beside-text-got-time.md) |

These runs found no other:

| Change | Runs |
|---|---|
| Failed and rolled-back writes | In 325 random claims, a missed write changed the outcome of a discarded one, under `CASCADE`, `SET NULL` and `RESTRICT`. All failed with `40001`, whereas the earlier build acknowledged 25 of 72 |
| False rejections | 14 ordinary claims, with released savepoints, counters, caught duplicates or reads of the status, were acknowledged beside unrelated writes as before. `SELECT * FROM anabranch_status` is now stale after any commit, as intended |
| `commit_mode = remote` | 40 sequences of statements ran as one message and as a pipeline. Only a cursor after a query changed without a plan: it now works. In 150 concurrent messages, the queries after a write saw it, in one snapshot |
| The commit of a pipeline | After 1,200 calls of `executemany` from six threads in four modes, the counters equaled the number of successes. Cursors of node-postgres worked in each mode |
| `BEGIN IMMEDIATE` | 450 concurrent increments in three modes lost none, and only claims failed. `anabranch_sync`, savepoints and a change of the mode worked after it |
| Migrations | Three releases published those of six newly doubtful migrations that they accept. The new build merged a late commit through them, renamed their columns, and pushed them to a second remote. `migrate --from` refuses the same files in a new database, as for other new texts |
| `backup` | Twelve backups around deleted, recreated and lost branches, a restart and two restores were refused or accepted as the manual says |
| Imports | Ten CSV files and four SQLite tables gave the documented rows and notices. In a file with one column, a blank line is now a row if the table generates its key, and the manual says so |
| A token's author | Four pushes of new branches with own, merged or published commits passed, and one with a foreign commit created nothing |
| Python's dates | 42 statements and three scripts changed only in the spelling of dates and in the names of unnamed columns |

## The pinned counts

The traces of all 2,000 seeds were compared between three test programs, which were built before, between and after the two changes. Their totals equal the three sets of pinned counts.
The oracle, the seeds and the workload did not change, and no count of model/mod.rs did.

| Commit | Verdict |
|---|---|
| `c484b311` | Accepted. Twelve traces differ, and the excuses only in two. In seed 36 (amended row, −11) and seed 893 (changed key, +2), the first difference is a claim that is now refused. That of seed 893 has only failed statements. Nine of 1,957 claims are no longer accepted |
| `28d3adb5` | Accepted. Three traces differ, and the excuses only in two. In seed 1778 (amended row, +6), a choice that stopped now completes. In seed 588 (amended row, +5; redirected key, +3), a choice restores only the two writes to the source of the backfilled cell, where it also reversed the resolution of other rows before |

## The changed tests

crates/pgwire and crates/python only gained tests. In leader_cost.rs, `78c4e036` moved the merge of an existing test into a function, with the same inputs and assertions. All are accepted.

## Leads without a test

- After `push --upgrade` without a pull, the first sync of a new branch fails with `schema_version`, as in `7ea545e6`. The hint's `push --upgrade` delivers it, and it merges into `main`.
- A transaction with more than the limit of different scans of one table covers the whole table. The scans of discarded writes then count as reads of cells. This was only read.
- `08007` after a remote write says that the write has committed, also if it matched no row.
- With `commit_mode = remote`, psycopg reported 266 of 1,800 refused calls of `executemany` as `PipelineAborted`, without `55000`, and 343 before the fixes. The cause was not traced.
