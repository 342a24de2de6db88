# `push --recover` failed forever after a bulk commit, or without a log

## Who found it

Testers of the operator's tools, both models.

## How it showed

`remote/recover_fails_for_released_bulk_branch`, `remote/recover_fails_after_bulk_commit` and
`remote/lost_store_after_restore_strands_clone`: the command failed with `history_mismatch` and named itself.

## Cause

A downloaded log lacks the trees of bulk commits, so such an entry counted as absent even in the clone that had written it. If it
was the last entry, nothing was pushed, and so nothing replaced the lost entry that each request requires.

## Fix

The recovery first collects the trees of the lost entries from the clone's stores and from the remote. If the clone can push no
entry, it grafts its last one, saves `before-recovery` while anything is lost, and continues from the remote's tip.

## Attempts that failed

None.

## Cost

A recovery can copy the trees of lost bulk commits into the shared store. Trees that a collection has removed are not rebuilt from
the rows.

## Tests

`author_recovers_a_bulk_commit_of_a_branch_whose_log_it_has_downloaded` and
`clone_that_can_push_no_lost_entry_continues_with_the_remote` in `crates/client/tests/client/backups.rs`.
