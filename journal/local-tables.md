# Local tables across schema versions

## Problem

A clone keeps one set of local rows for each schema. Reading the code showed two faults. `migrate abort` kept the migrated rows
of a table whose definition was unchanged, so `price * 100` would apply twice. And migrating an older branch replaced the rows
that another branch had written at the newer version.

## Options

These were compared by reasoning, and only the last was built. None was timed.

| Option | Defect |
|---|---|
| One side's rows win | The other side's writes are lost |
| Union by key | Deleted rows return, and one of two updates is lost |
| **Three-way merge against the migration's last output** | The working set retains that output, and a conflict stops the migration |

An abort now restores every table that a step wrote, and keeps the later rows on a branch.

## What a second reading found

| Fault | Fix |
|---|---|
| An abort replaced the local rows that another branch had written at the older version | It merges them, with the same base |
| An abort could leave a local row without its parent | The merged tables are checked. On a conflict the later writes stay at the newer version |
| A migration that derived no local rows recorded no base, so the rows that a second branch derived were dropped | An empty base is recorded |

## Sharing the rules of the merge

Local tables first had a delta rule of their own. Fixed tests showed that it gave wrong rows.

| Both versions wrote | Own rule | Now |
|---|---|---|
| A `MERGE MAX` or `MIN` cell | The migrating branch won | The greatest or least value |
| A `MERGE LATEST` cell | The migrating branch won, even with the earlier write | A conflict, as for any value without a time |
| Equal inserts with a `MERGE SUM` cell | They counted once | They add up |

The whole merge cannot serve, because it evaluates commits and their ancestry. Local writes have neither, and recording
them would add a log that grows without bound. `history::merge_rows` instead passes the two sides to the merge's cell
rules as concurrent writes without a time. It does not know what a statement read, so `SET n = n + 1` on both sides
counts once unless `n` is a `MERGE SUM` column.

A pull also released the tables and bases of the versions between two branches. When the older branch then migrated,
all of its rows counted as inserts, so rows that the newer version had deleted returned. Those versions are now kept.

Rows that a migration derives from synced tables first followed the branch that migrated last, which
[lost rows](bug-stale-branch-rolls-back-local-rows.md). Keeping the first result instead would be wrong whenever a topic branch tries a migration before `main`.
