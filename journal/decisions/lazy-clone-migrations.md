# Migrations in a lazy clone

## Problem

A full clone runs each migration on all rows. For a lazy clone, that would download the database.

## Decision

The remote's roots before and after an upgrade are the input and the output of a run. The clone uses them as it would use the run of another clone on a
shared store, and propagates the difference between its own rows and that input. It first pulls up to the upgrade, so the difference is only its own work.
No second implementation of late commits exists.

| Case | Behavior | Reason |
|---|---|---|
| The pull conflicts, and more than 256 commits are missing | `limit`, with the hint to pull and resolve. `sync --migrate` does that before each migration | Propagating the result backward over the missed commits takes several fetches for each row |
| An unpublished step, or one that is computed again, reads more than 100,000 rows | `limit` | It would silently download the table |
| The clone's version is retired | The clone adopts the remote's oldest live version | No node has the input of that migration any longer |

In the last case, `migrate` itself keeps the undeliverable commits on a branch, which stays at the retired version, and fails once. A full clone does that at its next sync.
At first, the lazy clone did so too. The adopted rows then lacked the writes of its unpushed commits without any error, and so did that branch.
The model tests list this difference, and still check their properties in those histories.

## Not built

`migrate --push`, which would have the remote run a large migration that a lazy clone has written. The author of such a migration needs a full clone.
