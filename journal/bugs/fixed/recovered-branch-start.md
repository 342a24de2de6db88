# `push --recover` created a branch at the wrong entry, or not at all

## Who found it

The operator report, by a model.

## How it showed

`remote/recover_drops_base_rows_of_new_branch`: a branch that was pushed after the backup came back with only the rows
of its last 256 entries, and the next sync removed the others from the clone too.
`remote/recover_fails_for_unpushed_branch`: a local branch that started at a lost entry could never be pushed.
`remote/restore_strands_local_branch`: a recent clone could not merge such a branch either.

## Cause

The client knew two starts for a remote branch: its own last published entry, or the empty log. The first fails if that
entry is lost. The second is right only if the clone can supply the whole log, and a graft then stood in for everything
that it could not. The search for a merge base failed on the first lost entry that it asked the remote for, although a
later header would have matched.

## Fix

The client now takes the first of these that applies: the published entry; the empty log, if it holds the whole log; the
last entry that it shares with any remote branch; the tip of the source branch, if that has all lost parents again; the
end of the backup in a known source branch. Otherwise it refuses and creates nothing. The search for a merge base treats
entries that the remote has lost as absent.

## Attempts that failed

None was built. Guessing the start from entry times was rejected: a start that is too late makes the branch's commits
supersede writes on `main` that they never saw.

## Cost

A few requests for each remote branch, during a recovery only; not measured. A pushed branch whose start no clone's log
reaches can be recovered only by copying its rows.

## Tests

`recovered_branch_keeps_the_rows_that_it_inherited`, `branch_with_an_unknown_start_is_not_recovered_without_its_rows`
and `unpushed_branch_that_starts_at_a_lost_entry_can_be_pushed_and_merged` in `crates/client/tests/client/backups.rs`.
