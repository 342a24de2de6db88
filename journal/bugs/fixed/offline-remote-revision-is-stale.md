# Offline, `origin/main` lacked the clone's own acknowledged push

## Who found it

The model tester of the clients.

## How it showed

While the remote was down, an export of `origin/main` lacked a pushed row, and `merge origin/main` reported that it was up to date.

## Cause

The revision fell back to the store's mirror, which `push` does not advance.

## Fix

The fallback applies only if the mirror has every entry that the local branch of that name knows. Otherwise the command fails with `unavailable`.

## Attempts that failed

Comparing with every local branch refused a current mirror after a recovery, because an old branch had an index of the lost log (`clone/lost_entry_of_other_branch_blocks_offline_revision`).

## Cost

None was measured.

## Tests

`offline_remote_revision_is_refused_if_it_lacks_an_acknowledged_push` and `clone/offline_remote_revision_lacks_acknowledged_push`.
