# Decisions

- [Starting the fetch daemon automatically](automatic-daemon.md)
- [A background collection only adds files to a clone](background-collection-only-adds.md)
- [The baseline](baseline.md)
- [Bounding the peak size of a store](bounding-the-peak-size.md)
- [Merging a busy branch in linear time](branch-merges.md)
- [Building a version before the switch](building-ahead.md)
- [Bulk work and the disk queue](bulk-pacing.md)
- [The bulk sort and build pipeline](bulk-pipeline.md)
- [Bursts of pushes on the leader](bursts-on-the-leader.md)
- [Catching up a store's build](catching-up-a-build.md)
- [The change feed](change-feed.md)
- [Checkpoints of a node](checkpoints.md)
- [The choice loop](choice-loop.md)
- [Chunk compression](chunk-compression.md)
- [The duration and the stability of CI](ci-duration.md)
- [Claim guards](claim-guards.md)
- [The leader's part of one push](cold-pushes.md)
- [A rollout at 555 pushes a second on cold disks](cold-rollouts.md)
- [Collecting garbage during a build](collecting-during-a-build.md)
- [Forwarding commands to the fetch daemon](command-forwarding.md)
- [Output that is either complete or visibly not](command-output.md)
- [An insert is marked as computed, and two such inserts never join](computed-inserts.md)
- [A deterministic simulation of consensus](consensus-simulation.md)
- [Content keys](content-keys.md)
- [The IDs of copied clones](copied-clones.md)
- [Dates and extracted fields](dates-and-extracted-fields.md)
- [The in-doubt mark without a disk sync](deferred-push-mark.md)
- [Deltas for late rows](deltas-for-late-rows.md)
- [Deltas over canonical trees](deltas.md)
- [A third dialect for the data statements of migrations](dialect-3.md)
- [The dialect of stored SQL](dialect-of-stored-sql.md)
- [Restarting a voter whose disk may have forgotten](disk-loss-safety.md)
- [DML as a query plus writes in Rust](dml-rewrite.md)
- [An outcome is kept until its requester has it](durable-outcomes.md)
- [Scripts that are too expensive for a round](expensive-scripts.md)
- [Replacing a leader before the election timeout](fast-failover.md)
- [A second workload for the fault runs](feature-workload.md)
- [File permissions](file-permissions.md)
- [The first push of an import](first-push.md)
- [Conflicts and a load machine for `fleet`](fleet-workload.md)
- [Floating-point contraction in SQLite](floating-point-contraction.md)
- [Garbage collection](garbage-collection.md)
- [The graft of a repeated commit stays concurrent with the commit that it repeats](graft-of-repeated-commit.md)
- [The guard for references and late commits](guard-references.md)
- [How far back the guard reads](guard-window.md)
- [Hash function](hash-function.md)
- [Checking a fleet from outside](history-checker.md)
- [A row's identity is proved through every later key, and after a retirement](identity-fails-closed.md)
- [Import](import.md)
- [Irreproducible migrations](irreproducible-migrations.md)
- [A scan of all issues to order 50 of them](join-order-estimate.md)
- [Backlogs of any size](large-backlogs.md)
- [Consequences of late commits](late-commit-consequences.md)
- [A wave of late pushes](late-waves.md)
- [The requests and bytes of a lazy clone](lazy-clone-costs.md)
- [A failed fetch of a lazy clone fails its operation](lazy-clone-failed-fetches.md)
- [Migrations in a lazy clone](lazy-clone-migrations.md)
- [What a lazy clone stores for its own work](lazy-clone-own-work.md)
- [Lazy clones through a rollout](lazy-clones-through-a-rollout.md)
- [Hand-offs, locks and encodings on the leader](leader-path.md)
- [Leases instead of hard-linked pins](leases.md)
- [Libraries through `serve`](libraries-over-the-wire.md)
- [What a local statement reads if nobody has its input](local-statements-without-exact-rows.md)
- [Local tables across schema versions](local-tables.md)
- [The base of `diff A...B`](merge-base.md)
- [A budget for the thread that merges all pushes](merge-budget.md)
- [Recorded operations and one guard replace the special cases of resolutions](merge-guard.md)
- [Corrections to the merge model](merge-model-corrections.md)
- [An oracle for the merge rules](merge-oracle.md)
- [What the merge stores, and what it reads](merge-state.md)
- [Merging with a backlog and with hot rows](merging-a-backlog.md)
- [Merging a long series in batches](merging-in-batches.md)
- [Compiling migrations from the resolved tree](migration-compiler.md)
- [Deltas in mirrors, and their compaction](mirror-deltas.md)
- [Merging uncommitted changes after a long absence](missed-history.md)
- [Damage to a node's store](node-integrity.md)
- [Bounding the memory of requests](node-memory.md)
- [Overload, and the cost of fan-out](overload.md)
- [Comparing with DoltLite fairly](peer-comparison.md)
- [Choosing an index without stored statistics](planner-costs.md)
- [A sync applies its whole reply in the clone](private-extensions.md)
- [Process start](process-start.md)
- [Propagating late changes through a migration](propagation.md)
- [Proving writes that cross a change of schema](proving-replayed-writes.md)
- [A write to a copy without lineage needs a proof of its source](proving-sources.md)
- [Latency of a push on an idle cluster](push-latency.md)
- [The push pipeline](push-pipeline.md)
- [Push throughput](push-throughput.md)
- [The Python package](python-package.md)
- [Queue throughput](queue-throughput.md)
- [The read path of a query](read-path.md)
- [Moving every reader and writer to layered trees](reading-deltas.md)
- [The reads of a write that fails or is rolled back](reads-of-discarded-writes.md)
- [Commits record their operations](recorded-operations.md)
- [Recovery from a clone with a short log](recovery-with-a-short-log.md)
- [A reference is one value in the guard, and not in the commit](reference-is-one-value.md)
- [Rekey and its lineage](rekey-lineage.md)
- [Scripts that the leader runs](remote-scripts.md)
- [Two syncs of a store receive their entries even from a busy leader](reply-permits.md)
- [Resolving in the clone](resolving-in-the-clone.md)
- [Resolving on the remote](resolving-on-the-remote.md)
- [How many earlier updates a choice restores](restored-chains.md)
- [Restricted tokens](restricted-tokens.md)
- [Retiring a version](retirement.md)
- [Retaining the roots of lazy clones](root-retention.md)
- [Row and key encoding](row-encoding.md)
- [What a choice discards, and what it lists](scope-of-choices.md)
- [Scrubbing without a lease](scrubbing-without-a-lease.md)
- [Separating rows with one content key](separating-rows.md)
- [The structure of a node](server-structure.md)
- [A short manual](short-manual.md)
- [Size thresholds outside the merge](size-thresholds-outside-the-merge.md)
- [Upgrading a clone that skips a version](skipping-a-version.md)
- [One SQL front end](sql-front-end.md)
- [Old disks with old memberships, and histories that have diverged](stale-membership.md)
- [The start of the feed for a clone that is ahead of its last pull](start-of-the-feed.md)
- [Generating statements with one meaning](statement-generator.md)
- [How the statements of a resolution pass the guard](statements-and-the-guard.md)
- [Store layout](store-layout.md)
- [Where the timers of a switch live](switch-timers.md)
- [Syncs beside builds, checkpoints and collections](syncs-beside-background-work.md)
- [Cutting the round trips of lazy clones](traced-reads.md)
- [How a node tells a deleted segment from a collected one](tracking-segments.md)
- [Length-prefixed frames instead of gRPC](transport.md)
- [Where a tree node ends](tree-boundary-rule.md)
- [Applying and writing batches of tree edits](tree-edits.md)
- [Tree node size and encoding](tree-node-format.md)
- [Comparing timestamps and UUIDs](typed-comparison.md)
- [Uncommitted changes](uncommitted-changes.md)
- [Joins on columns without an index](unindexed-join.md)
- [A sync without the clone's lock](unlocked-sync.md)
- [Upgrading a clone that is behind](upgrading-a-clone.md)
- [The PostgreSQL endpoint](wire-endpoint.md)

## Superseded in part

- [The state of a clone](clone-state.md)
- [The writes of a clone](clone-writes.md)
- [Batches of the fetch daemon](daemon-batches.md)
- [Proving that a migration is deterministic](determinism-check.md)
- [Eager tree updates or an overlay](eager-or-overlay.md)
- [Failover in under a second without spurious elections](failover-timeouts.md)
- [Large pulls and first clones](large-pulls.md)
- [The model test](model-test.md)
- [Upgrading the remote](remote-upgrade.md)
- [One set of rules within and across versions](rules-across-versions.md)
- [Ordinary pushes beside expensive work](slow-pushes.md)
- [Undoing writes](undoing-writes.md)

## Superseded

- [Connections of one-shot processes](connection-pool.md)
- [Evidence that a client of `serve` has not read its result](unread-results.md)
- [Waiting for a mirror](waiting-for-a-mirror.md)
