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

The log still started again if `gc` or a repair had removed every mirror of the branch (`remote/gc_on_migrated_branch_truncates_log_of_main`,
`remote/repair_of_other_clone_truncates_log`), or if the remote told the store to copy rows (`remote/copied_rows_shorten_recoverable_log`).
A pull that finds less history in the mirror than in its clone therefore adds it from the state that the clone has pinned, and publishes the
result. It checks those chunks first, so that repaired damage does not return.

A new branch now keeps the log of its source. That showed that `push --recover` refused a branch whose log starts at the same entry as
the recovered part of `main`: it asked only for the parents, which are grafts there. It now also asks for the first entry.

## Attempts that failed

Extending the mirror in each pull that finds it too short was first rejected on paper, because a fetch daemon could replace the extended
mirror. The daemon reads the mirror again for each batch, so only a pull that races with a batch must repeat the work.

The first version held all added entries in memory, as the model that tested it showed
(`clone/clone_into_older_store_holds_log_gap_in_memory`). Writing each batch was not enough: a debug build needed 273 MiB for 60 missed
commits of 1 MB and 368 MiB for 200, against 18 MiB for a clone into an empty store. A node cache and batches of 4 MiB gave 140 MiB for both.
The rest was the remote's page, which was bounded only after compression. With a bound of 16 MiB before it, both need 81 MiB.

## Cost

A download into a store with an older mirror fetches the entries of up to 50,000 more commits, and the store keeps its log.

Each pull reads the first index of the mirror's log. One that extends the log reads those of its chunks that no other mirror has.

A clone that was further behind at first started a new log, because a log has no gaps, and then could not recover its own commits
(`remote/long_absence_shortens_recoverable_log`). The limit now applies only to a clone that has never pushed. Any other downloads every missed
entry, without replaying them, which makes the cost of its pull proportional to its absence. Keeping the old log beside the new one would avoid that,
but a recovery would then have to merge a second log without its rows, so that was rejected on paper.

At first only a pull kept the log. A model tester showed that the repair of the clone itself, and a `reset --hard` to a downloaded mirror, still
shortened it (`remote/repair_shortens_own_recoverable_log` and `remote/reset_to_upstream_shortens_recoverable_log`). Those commands now continue
the pinned log too, and so does a merge that downloads an older version. A repair downloads damaged entries again. A clone whose whole store is lost no
longer knows where its log started, and gets that of a new clone.

## Tests

`new_clone_does_not_shorten_the_log_of_another_clone_of_its_store`, `recovery_does_not_shorten_the_log_of_its_clone` and
`pull_from_a_downloaded_mirror_keeps_the_log_and_the_bulk_trees_of_its_clone` in `crates/client/tests/client/backups.rs`, and
`page_of_compressible_entries_has_a_bounded_decoded_size` in `backlogs.rs`.
