# The fallback of `migrate abort` left out older commits and reverts

## Who found it

An independent tester of the fixes in migrations, a model.

## How it showed

`abort_drops_older_commit_after_merge`: two commits of the older version stayed only on the kept branch.
`abort_publishes_reverted_commit`: the next sync pushed a commit whose revert had been skipped. Both came with the fix in
abort-of-conflicting-commits.md; f550863 refused these aborts.

## Cause

The fallback returns to the last older commit in log order. After a merge that commit need not descend from the other older ones, and
every later commit is skipped, even one that retracts a commit which stays.

## Fix

The fallback declines if it would skip an older commit or an amendment of a remaining commit. The abort then fails with the
`conflict` that f550863 gave, and nothing changes.

## Attempts that failed

Exempting resolutions did not compile, because a commit does not record whether it is a revert or a resolution. Both now count.

## Cost

Those aborts are refused again, and so is one after a resolution that amended a remaining commit.

## Tests

The two scripts, which CI runs. No test in `cargo test` covers it.
