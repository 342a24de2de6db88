# A recovered migration changed acknowledged rows silently

## Who found it

A lead from the model tester of the operator's tools.

## How it showed

`remote/recovered_migration_changes_rows_silently`. Release 0.1.0 had published a migration with a wrong result, and a backup from
before it was restored. `push --recover --upgrade` succeeded, and the rows then had the corrected result.

## Cause

The remote computes a lost migration again, and nothing compared the result with the published one. A push to a second remote does
the same.

## Fix

The push compares the root hashes of both upgrades. If equal rows gave different results, it keeps the branch as `before-recovery`
and fails once with an error that says so.

The hashes showed nothing if the remote had other rows before the upgrade, as after a new write
(`remote/new_write_hides_changed_result_of_recovered_migration`). Before it pushes anything, the clone therefore replays the lost entries
on the last common state, and computes each migration on its published input.

## Attempts that failed

Restoring the published result was not built. The remote has no request that accepts the rows of a new version from a clone.

## Cost

Two more requests for each such migration. The first clone that recovers a migration, or pushes it to a second remote, downloads
the common state and computes the migration under its lock. A clone with a short log cannot do that, and keeps its rows on
`before-recovery` instead. Nothing is checked if an admin has published the migration again and has retired its input version.

## Tests

`published_rows_are_kept_if_a_remote_computes_their_migration_again` and
`published_rows_are_kept_if_a_remote_computes_their_migration_on_other_rows` in `crates/cli/tests/cli/irreproducible.rs`.
