# A stopped sync left a clone with only the local rows of a claim

## Who found it

A lead from a model tester, which a script then confirmed.

## How it showed

`clone/stopped_sync_applies_part_of_claim`: a sync delivered a claim in doubt and stopped at a conflict. A local table then listed an
issue that the clone read as unclaimed.

## Cause

The local writes applied when the remote acknowledged the claim. Its other rows arrived with the pull, in a later change of the clone.

## Fix

An accepted claim with local writes stays recorded. Any merge that pulls its commit applies them in the same change, also the one
that `resolve` completes. A sync whose other commits are refused pulls first, because the record blocks `migrate`.

## Attempts that failed

In the first version only a pull settled the claim, as a model tester showed. `merge origin/main` brought only its synced rows
(`clone/merge_of_upstream_applies_part_of_claim`), and `reset` could not discard a conflicting commit
(`clone/accepted_claim_blocks_reset_of_conflicting_commit`). Both now settle a claim whose commit they bring, and otherwise leave it recorded.

## Cost

Until the conflict is resolved, `status` shows the claim as in doubt and its local tables cannot be written. A pull with such a claim
reads the entries since the claim was made. If a retirement leaves nothing to pull at the clone's version, the local rows still come
first, since `migrate` must convert them.

## Tests

`sync_that_stops_at_a_conflict_applies_no_part_of_a_claim` in `crates/client/tests/client/sync/claims_in_doubt.rs`, and the script.
`clone/settled_claim_reports_applied_local_writes_as_missing` expected the local row during the conflict. It now resolves the conflict
and expects both rows.
