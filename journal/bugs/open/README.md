# Open bugs

- [A migration that an earlier release aborted is refused from its file](aborted-migration-of-earlier-dialect-is-refused.md)
- [A statement holds each changed key that has a foreign key action](cascade-holds-changed-keys.md)
- [A conflict that a much later commit has removed is reported](conflict-of-first-request.md)
- [A copy cannot lower a `MERGE MAX` cell of an inherited insert](copy-cannot-lower-inherited-cell.md)
- [A violation that a newer version has corrected is a conflict (open)](corrected-violation.md)
- [A copy of a disk image replaces its original's record](disk-image-replaces-clone-record.md)
- [A segment that is truncated to length 0 kills the node](emptied-segment-crashes-node.md)
- [A slow follower copies a bulk commit twice](follower-copies-bulk-commit-twice.md)
- [A late commit runs a window function or a recursion again in full](late-commit-reruns-step.md)
- [The memory of a merge with a conflict grows with its commits](long-backlog-memory.md)
- [Open failures of the model tests](model-failures.md)
- [Open differences between the engine and the oracle of the merge rules](oracle-histories.md)
- [`ours` is refused for a retired delete that followed a backfill](ours-is-refused-for-delete-after-backfill.md)
- [A paused writer stops its store's garbage collection](paused-writer-stops-collection.md)
- [A push can break a staged migration that is not incremental](recomputed-migration-is-not-staged.md)
- [`push --recover` fails after the repair of a private extension](recovery-fails-after-repair-of-extension.md)
- [`ours` gave a child to the row that replaced its parent at a retired version](retired-cascade-gives-child-to-new-parent.md)
- [A retirement can turn a harmless older edit into a conflict](retirement-gives-false-conflict.md)
- [A push reads each write to its rows that its author has missed](stale-edit-reads-all-row-writes.md)
- [A stale refusal discards a valid late write](stale-refusal-discards-late-write.md)
- [Edits before a cascading delete can become undeliverable](stashed-edits-stay-at-retired-version.md)
- [A store that is moved during a write loses that write](store-deleted-during-write.md)
- [Losses that a cluster cannot detect](undetectable-losses.md)
- [A result that `serve` has sent and its client has not read is lost](unread-result-of-serve.md)
- [Leads that could not be reproduced](unreproduced-leads.md)
- [The upgrade from 0.1.0 waits for a voter that is down](upgrade-from-first-release-needs-all-voters.md)
