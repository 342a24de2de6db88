# A claim ignored a commit without writes, and its read of the root hash

## Who found it

The independent test of an earlier fix, by a model.

## How it showed

A claim read `anabranch_log`, or `root_hash` or `commit_count` of `anabranch_status`. It was acknowledged although the remote had a commit that changes the result.

## Cause

A guard had only rows and key ranges, which a commit without writes does not touch. `anabranch_status` and `anabranch_branches` recorded no reads.

## Fix

`root_hash` depends on every write to a synced table. The log, both `commit_count` columns and a diff with a relative revision such as `HEAD~1` depend on every
commit. The guard expresses that as a scan without a range, which no earlier guard has.

A later test of this fix, also by a model, found that the clone's own check compared only rows. A commit without writes that the clone made or pulled
during the claim's transaction therefore escaped both checks. A claim that has read the log now fails with `40001` if that log has grown since its transaction began.

## Attempts that failed

A field in the guard was rejected on paper. The guard is positional and in the middle of both a request and a stored claim. An unknown table ID would make earlier nodes refuse the claim.

## Cost

No format changes. An earlier node ignores that scan, and still checks the writes to all tables. On a busy branch, such a claim is stale as often as one that reads the log already was.

## Tests

remote/claim_ignores_logged_commit_without_writes.sh, remote/claim_ignores_pulled_commit_without_writes.sh, remote/claim_ignores_read_of_commit_count.sh, and
`claim_that_counts_commits_is_stale_after_one_without_writes` in crates/client/tests/client/claims.rs.
