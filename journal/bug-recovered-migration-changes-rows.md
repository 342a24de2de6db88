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

## Attempts that failed

Restoring the published result was not built. The remote has no request that accepts the rows of a new version from a clone.

## Cost

Two more requests for each such migration. The hashes show nothing if the remote has other rows before the upgrade, as after a new
write or a partial recovery, or if the push is killed directly after the switch. The rows then still change silently
(`remote/new_write_hides_changed_result_of_recovered_migration`, an expected failure).

## Tests

`published_rows_are_kept_if_a_remote_computes_their_migration_again` in `crates/cli/tests/cli/irreproducible.rs`.
