# A branch computed an irreproducible migration from a local source

## Who found it

The model tester of the operator's tools.

## How it showed

After the release upgrade, `migrate --from-branch main` or `migrate --from DIRECTORY` on a branch succeeded. After `merge origin/main`, the branch had other rows than `main`.

## Cause

Only `--from-branch REMOTE/BRANCH` asked the remote. A local branch still had the unchecked run of the earlier release.

## Fix

A branch other than `main` asks the remote about the files that it is to apply. If the remote does not answer within 1 s, its stored verdicts apply. `offline-branch-keeps-other-migration-result.md` covers that case.

## Attempts that failed

The clone checked the source's runs itself, to cover the offline case. A model tester showed that this finds nothing on a synced `main`, so it was removed. A clone does not record which release published a migration, so refusing offline would refuse every migration.

## Cost

One request for each `migrate` on a branch, or 1 s without a remote.

## Tests

`a_branch_does_not_compute_the_file_of_an_irreproducible_migration` and `migration/local_source_recomputes_irreproducible_migration`.
