# `watch` left a copy wrong after a claim, a push or a merge

## Who found it

Three independent checks, by models: those of daily use, of the clients and of the cluster.

## How it showed

Another clone added 10 to a `MERGE SUM` cell. This clone added 1 with `--push`, and started `watch`. Its copy kept 10 for good, and the remote had 11. After `merge origin/main`,
the feed instead repeated an insert that the clone had.

## Cause

The watcher omitted the commits that the clone had pushed, and assumed that the other lines did not depend on them. It knew of no other way for a clone to have a commit.

## Fix

The watcher finds the commits that the clone has by their IDs in the feed, and [adjusts the lines before them](../../decisions/start-of-the-feed.md).

## Attempts that failed

Five designs were dropped before any code; the decision lists the case that breaks each.

## Cost

A clone with commits beyond its last pull reads the start of the feed up to three times. Two rare states need a pull first.

## Tests

The scripts `clone/watch_after_claim_leaves_stale_counter`, `watch_skips_merged_result_of_own_commit`, `watch_skips_own_commit_and_corrupts_copy` and `watch_repeats_merged_commit`,
and the three new `default_start_*` tests in `crates/client/tests/client/feed.rs`. One runs 40 seeded histories, and requires each change to start from the copy's row.
