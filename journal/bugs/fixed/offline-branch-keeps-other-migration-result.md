# A branch kept its own result of a migration after merging main

## Who found it

The model tester of the operator's tools.

## How it showed

A branch applied an irreproducible migration of 0.1.0 while the remote was unavailable. `merge origin/main` succeeded and left other rows than `main` has.

## Cause

A merge copies commits, and assumed that equal commits give equal results of a migration.

## Fix

A merge of `main` into a branch that has applied a published migration itself compares the two results. It fails if a table differs that no older
commit of the branch can reach through foreign keys or the migrations. The hint merges the branch into a new one from `main`. The check needs no remote.
The remote already refused to push such a branch.

Later, the branch was kept from computing the migration at all. A store keeps the verdicts of the remote's last reply about `main` in a file. Offline, a migration is refused if it is
irreproducible there, or is published and has no verdict. Refusing every published migration offline would have broken offline work, and a clone cannot tell which release published one.
A missing or torn file only refuses, so it is never synced. Each reply about `main` costs one more open and read.

That still let a branch compute a file which 0.1.0 had published after the clone's last contact. Any reply to this release comes from a remote that no longer runs 0.1.0,
so the verdicts of one reply are complete forever. Without any, a branch now refuses every file offline. `main` at first still computed it, and copied the published result at its next sync.
A branch that starts from it in between is refused the merge of `main` by the verdict alone.

`main` now follows the verdicts too, also with local files while the remote answers. Without verdicts, it refuses only the files that it knows to be published, so that ordinary offline work has no new stop.
Any other file is its own unpublished migration, as far as it can tell.

## Attempts that failed

See `local-source-recomputes-irreproducible-migration.md`.

## Cost

A clone must reach its remote once after the upgrade, before a branch can migrate offline. If the results differ, a merge reads the branch's log
backward until its commits explain that.

## Tests

`branch_that_has_computed_an_irreproducible_migration_offline_does_not_merge_main` and `migration/offline_branch_recomputes_irreproducible_migration`.
`migration/offline_branch_reads_other_rows_than_main` and `migration/offline_main_reads_other_rows_than_remote` cover the verdicts.
