# Leads that could not be reproduced

Model testers reported each of these once, without a script. A model tried to reproduce them with release 0.2.0.

## A policy stops at a cell conflict after an upgrade

`--on-conflict` was said to stop at a plain cell conflict in a clone that was upgraded from 0.1.0.

0.1.0 wrote two clones with conflicting cells, and then the node and the clones were upgraded. `sync` and `pull` each ran with `ours` and `theirs`
from 13 states of the clone:

- The write is committed, uncommitted, both, or made in two commits.
- A sync has stopped, or is partly resolved.
- An earlier conflict was resolved with `ours`, `theirs` or `--sql`.
- A later write was reverted, or a second branch has the commit.
- The clone has passed a migration, or has yet to.

All 52 runs succeeded with the chosen values.

## A comment returns without its count

A comment was said to return without its increment of a `MERGE SUM` count after three opposing `ours` resolutions.

One branch deleted an issue or changed its key. The other edited the issue, edited its comment, added a comment with an increment, or did the first
and the last. Both resolved that with `ours`, and four more merges with `ours` followed in eight orders. The count was either a column from the start or a backfill.
In those 128 histories, no restored comment lacked its increment. The count differed in two other ways:

- `ours` for a key update keeps the other side's new comment, and discards its increment. That follows the rules: the increment is the write that the
  conflict names.
- [The issue can return without its comment](../fixed/opposite-resolutions-of-cascade.md), which is a bug.

Deletes of a comment with a decrement, and histories of three clones, were not tried.

## Leads that nobody followed

Model testers noted these in the last tests of the release. None was minimized or confirmed.

- `resolve --sql` at an old version that assigns a `MERGE MAX` cell lost silently to the clone's own newer write.
- With a grandchild, `ours` after a retirement restored a child that `resolve --sql` had deleted.
- In one random history, a child passed to another row with its parent's UNIQUE value across two migrations.
- In 2 of 365 random histories of branches, both sides of a conflict were refused.
- `sync --on-conflict ours` once stopped at a plain cell after killed pushes.

## Leads that were followed

- A claim with `UPDATE OR IGNORE` did not guard the cells that its `CHECK` reads. That was [a bug](../fixed/claim-skips-row-by-stale-cells.md).
- A move of a store's `segments` that overlaps a write can lose that write. The other program copies a segment, the write is appended, synced and
  confirmed, and the program then deletes the only file that has it. Until that deletion, the store's files are the same as without a move, so no check
  before the confirmation can tell the two apart. Reads then fail with `missing`. The manual says to copy a store only while no command writes.
