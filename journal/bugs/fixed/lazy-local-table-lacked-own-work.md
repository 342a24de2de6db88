# A lazy clone filled a local table without its own unpushed work

## Who found it

The model that tested the fixes of copies and lazy clones, by comparing lazy and full clones in random histories.

## How it showed

After a forced retirement, `INSERT INTO notes SELECT * FROM t` gave a full clone's local table the rows of its undeliverable commit. A lazy clone got the remote's rows. Before cba15f78, both got the same.

## Cause

That [fix](retired-lazy-clone-could-not-fill-local-table.md) assumed that a full clone removes its undeliverable work before the migration. It does so afterward. The test that claimed equality ran no full clone.

## Fix

A lazy clone with unpushed work and all commits tries its own rows first. One that had missed a commit was [fixed later](outdated-lazy-clone-lacked-own-work.md).

## Attempts that failed

None.

## Cost

Such a clone fetches each table that the migration reads, as it did before cba15f78. It was not timed.

## Tests

migration/lazy_local_table_lacks_rows_of_full_clone.sh.
