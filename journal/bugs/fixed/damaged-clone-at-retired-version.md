# A damaged clone at a retired version could neither be repaired nor migrate

## Who found it

The model that fixed [the repair of other branches](stale-branch-blocks-repair.md).

## How it showed

After the loss of its store, `verify --repair` could not restore the rows of a retired version, and `migrate` failed with `missing` because it reads them. The user needed a new clone, and lost the local tables.
The hint to discard uncommitted changes failed too: `reset --hard` took effect, and then reported `missing`.

## Cause

A full clone always computed the migration from its own rows, although the result for a retired version is only the remote's state: none of that clone's work can be delivered.

## Fix

If the migration of a retired version meets lost data, the clone adopts the remote's first live version, as a lazy clone does. Its local tables are migrated, and the next sync moves its commits to
`retired-version-N`. The status after a reset no longer reads the rows of a branch that has none.

## Attempts that failed

The first version worked only for a clone with commits. One without is a placeholder, on which the search for uncommitted changes failed.

## Cost

None for an intact clone. Uncommitted changes must still be discarded, because their old values are gone. A migration that fills a local table from synced rows still fails, and the hint then names a new clone.

## Tests

`clone/damaged_clone_at_retired_version_migrates`, with a clean clone, one with a commit and one with uncommitted changes.
