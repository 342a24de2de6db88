# A diff showed changes that no commit had made

## Who found it

A tester of the migration fixes, a model.

## How it showed

`migration/diff_recomputes_irreproducible_migration`: a diff across a migration with a wrong stored result listed the rows
that this release computes differently.

## Cause

`diff` migrates the older revision, and did not ask whether that migration is irreproducible.

## Fix

It refuses such a pair of revisions, and hints at `show`. It asks the newer branch, the compiler and the remote. Offline, a
migration that only the remote has marked is still recomputed.

## Attempts that failed

None.

## Cost

One request for a diff across published versions.

## Tests

`a_branch_does_not_compute_an_irreproducible_migration_of_main` in `cli/tests/cli/irreproducible.rs`.
