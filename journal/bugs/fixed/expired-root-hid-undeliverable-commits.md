# `show` and `log` failed for the own commits of a lazy clone with an expired root

## Who found it

The model that fixed the merge of deleted branches, while it followed the hints.

## How it showed

The hint for an undeliverable commit names `show` and `log`. Both failed with `root_expired` unless the whole log was in one chunk, as it was in all earlier tests.

## Cause

A reader of the log first looked up the oldest held entry. That fetched the start of the log from the expired root.

## Fix

The reader looks up a lazy clone's own entries, and scans backward from there until the log ends. Where a lazy clone needs a chunk of an expired root, it continues with the entries that the remote serves, as a full clone with a short log does.

## Attempts that failed

A backward scan of the own entries still failed, because it also needs the last leaf of the remote's entries, which the clone does not retain.

## Cost

None. It was not timed.

## Tests

migration/lazy_clone_prints_undeliverable_commits_after_long_log.sh and clone/lazy_clone_without_log_prints_commits_of_deleted_branch.sh.
