# A download shortened the log of every clone of its store

## Who found it

The model tester of the operator's tools.

## How it showed

`remote/new_clone_truncates_log_of_older_clone`. After a new clone had joined a shared store during an upgrade, an older clone
could recover only the last 256 entries of those that it had pulled. An earlier recovery had the same effect.

## Cause

A pull gives the clone the log of its store's mirror, and a downloaded mirror had only the end of the log.

## Fix

A download continues the log of an earlier mirror of the branch, up to their last common entry, which it finds by ID. It reuses
that log's tree and its bulk trees, and fetches the entries in between.

## Attempts that failed

Extending the mirror in each pull that finds it too short was rejected on paper. A fetch daemon replaces the extended mirror, so
every pull would repeat work in proportion to the whole log.

The first version held all added entries in memory, as the model that tested it showed
(`clone/clone_into_older_store_holds_log_gap_in_memory`). Writing each batch was not enough: a debug build needed 273 MiB for 60 missed
commits of 1 MB and 368 MiB for 200, against 18 MiB for a clone into an empty store. A node cache and batches of 4 MiB gave 140 MiB for both.
The rest was the remote's page, which was bounded only after compression. With a bound of 16 MiB before it, both need 81 MiB.

## Cost

A download into a store with an older mirror fetches the entries of up to 50,000 more commits, and the store keeps its log.

A store that is further behind, or that the remote tells to copy the differing chunks, still starts a new log, because a log has
no gaps. Its clones then recover as new clones do, and keep their rows on `before-recovery`
(`remote/copied_rows_shorten_recoverable_log`, an expected failure). Fetching every missed entry would
make the cost of a pull unbounded again.

The log also starts again if `gc` or a repair has removed every mirror of the branch (`remote/gc_on_migrated_branch_truncates_log_of_main`
and `remote/repair_of_other_clone_truncates_log`, expected failures). The download would have to continue the log that the clone has
pinned. That was not attempted.

## Tests

`new_clone_does_not_shorten_the_log_of_another_clone_of_its_store` and `recovery_does_not_shorten_the_log_of_its_clone` in
`crates/client/tests/client/backups.rs`.
