# A lazy clone that had missed a commit filled a local table without its own work

## Who found it

[The test of the fixes of copies and lazy clones](../../checks/testing-the-fixes-of-copies-and-lazy-clones.md), by a model. No release has the bug, since they refuse that migration.

## How it showed

After a forced retirement, `INSERT INTO notes SELECT * FROM t` gave a full clone the missed rows together with those of its undeliverable commit. A lazy clone got only the remote's rows.

## Cause

A lazy clone cannot pull a retired version. If its own rows lacked a commit or had expired, it read the remote's rows, which lack its unpushed work.

## Fix

If the unpushed work writes a table that the migrations read, the remote's rows no longer count as exact. The clone fetches the missed entries of its version, applies them to its last pulled state,
and merges its work, only for the input of the local statements. If that merge has a conflict, it reads the rows of its last pull, as a full clone does.

If its root has expired, or it has also missed commits of a later retired version, [it stops until a branch keeps its local tables](../../decisions/local-statements-without-exact-rows.md).

## Attempts that failed

None.

## Cost

Such a clone downloads the missed entries, 256 at a time, and the chunks of the rows that they write. The stop is new for a clone whose work the remote's rows would have left out.
A clone whose work is in other tables reads the remote's rows, and no longer downloads its own. Not timed.

## Tests

`migration/outdated_lazy_clone_fills_local_table_without_own_work`, and `migration/outdated_lazy_clone_fills_local_table_like_full_clone`, which has uncommitted, conflicting, pushed and unrelated work, and a missed bulk commit.

Two scripts changed. `migration/lazy_clone_with_work_fills_local_table_after_retirement` had expected the remote's rows, which is this bug. In
`migration/lazy_clone_without_exact_rows_migrates_after_backup_branch`, the clone that has missed a commit now got the exact rows without a stop. Its work has moved to another table, and the assertion is unchanged.
