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
[lost rows](../bugs/fixed/stale-branch-rolls-back-local-rows.md). Keeping the first result instead would be wrong whenever a topic branch tries a migration before `main`.

## The exact rules

The manual states these rules more briefly. Their details at commit 96a49a3e were as follows.

The branches of one schema version share their local tables. When a
second branch migrates to that version, its changes to them are merged by the usual rules, and a
conflict stops the migration. A statement that reads a synced table then adds only the effect of the commits that the
branches at that version lack, and nothing if the clone no longer holds the log that tells them. Where both branches change one derived row, the
earlier result stays. The result of an aborted attempt is replaced, except in the rows where that would overwrite your own writes. Local writes record neither a time nor their reads. So `MERGE LATEST` has no effect, and equal
updates of a cell without a rule conflict, as do equal inserts under `ON DUPLICATE KEEP`.

| Command | Effect on local tables |
|---|---|
| `clone` | The local statements of all migrations run. One that reads a synced table sees the remote's rows of the previous version, which the clone downloads. If that version is retired, it sees the oldest live one, but no rows of a table whose keys or read columns a migration has changed since. A statement that fails is skipped, and a table that fails a new constraint starts empty. `clone` warns of all three cases |
| `switch` to a newer version that the clone has not had | They are migrated. A statement that reads a synced table sees the current branch's rows, or the other branch's if the migration fails on those |
| `push --upgrade` | The switch fails if the remote's rows make a local statement fail. If pushes write the tables that the migration reads during that check, it is repeated while the branch's pushes wait. Statements from the first that reads an existing local table on are not checked |
| `switch` to an older version that the clone has not had | They are copied without the added columns. A table that a migration in between wrote gets the rows of a new clone of that version, with your own writes. The switch is refused if you have written a table whose older cells or keys a migration changed, dropped or filled from other rows, or if your rows violate the older constraints. Use another clone for that branch |
| `branch -d` of the last branch of a version | Writes that no other version has are merged into the current branch. If that is not newer, or a migration in between reads or writes local rows, the command is refused until you migrate |
