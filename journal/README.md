# Index of the bugs

Each file says who found the bug, how it showed, its cause, the attempts that failed, the fix, its cost and its tests. The
[known issues](../README.md#known-issues) rank what is still open. [Exceptions](exceptions.md), [contradictions](contradictions.md) and
[undetectable losses](undetectable-losses.md) have further verdicts. The other files of this directory record design decisions.

## Open

- [A conflict that a much later commit has removed is reported](bug-open-conflict-of-first-request.md)
- [A copy of a disk image replaces its original's record](bug-open-disk-image-replaces-clone-record.md)
- [The memory of a pull grows with the unpushed commits](bug-open-long-backlog-memory.md)
- [Open failures of the model tests](bug-open-model-failures.md)
- [Open differences between the engine and the oracle of the merge rules](bug-open-oracle-histories.md)
- [`ours` is refused for a retired delete that followed a backfill](bug-open-ours-is-refused-for-delete-after-backfill.md)
- [A winning delete retracts all identical late inserts](bug-open-winning-delete-retracts-identical-inserts.md)

## Fixed in part

Each of these names a script that is still expected to fail.

- [A losing delete did not restore a child that it reached through a parent of the same commit](bug-child-of-transient-parent.md)
- [Writes of earlier releases redirected a concurrent write](bug-writes-of-earlier-releases-redirect-write.md)
- [A violation that a newer version has corrected is a conflict (open)](bug-corrected-violation.md)
- [Two appends became one if a separate query had computed their key](bug-key-from-query-fuses.md)
- [`ours` gave a child to the row that replaced its parent at a retired version](bug-retired-cascade-gives-child-to-new-parent.md)
- [The upgrade from 0.1.0 waits for a voter that is down](bug-upgrade-from-first-release-needs-all-voters.md)

## Others

These are fixed, unless their file says otherwise.

- [`migrate abort` delivered a row that no user had written](bug-abort-keeps-provisional-write.md)
- [`migrate abort` lost a delete, and reordered an uncommitted write](bug-abort-loses-or-reorders-writes.md)
- [`migrate abort` failed, or replayed half of a resolution, when older commits conflicted](bug-abort-of-conflicting-commits.md)
- [A lost migration could not be aborted on an unpushed branch](bug-abort-of-lost-migration-on-unpushed-branch.md)
- [`migrate abort` replayed a write on another row](bug-abort-replays-write-on-other-row.md)
- [The fallback of `migrate abort` left out older commits and reverts](bug-abort-rewind-drops-commits.md)
- [Acknowledged writes to identical rows conflicted after an upgrade](bug-acknowledged-identical-rows-conflict.md)
- [A foreign key action outlived the delete that caused it](bug-actions-without-cause.md)
- [`add-node` accepted another spelling of a member's address](bug-add-node-accepts-alias.md)
- [Deletes conflicted across a migration although no side had the row](bug-agreeing-deletes-conflict-across-migration.md)
- [`--as-of` failed for some commits after an irreproducible migration](bug-as-of-after-irreproducible-migration.md)
- [The version control tables ignored `--as-of`](bug-as-of-system-tables.md)
- [A backfilled count omitted a row that won against a retired delete](bug-backfill-omits-row-after-retirement.md)
- [A backup changed its hard-linked copy](bug-backup-changes-hard-linked-copy.md)
- [A parameter was appended to a BLOB as text](bug-blob-concatenation-appends-text.md)
- [A cursor saw the writes after it was opened](bug-bound-portal.md)
- [`branch -d` deleted the last copy of a branch that a restore had lost](bug-branch-d-after-restore.md)
- [`branch -d` deleted the only copy of lost rows](bug-branch-d-deletes-before-recovery.md)
- [`branch -d` deleted the last copy of a lost branch without the remote's confirmation](bug-branch-d-without-confirmation.md)
- [`branch -d` deleted the last copy of a pushed branch](bug-branch-deletion-overlooks-loss.md)
- [A branch never got a late commit of main after its version was retired](bug-branch-misses-retired-late-commit.md)
- [A branch could have the name of another revision](bug-branch-name-shadows-revision.md)
- [A branch computed an irreproducible migration](bug-branch-recomputes-irreproducible-migration.md)
- [A branch accepted a revert that `main` could not merge](bug-branch-reverts-retired-commit.md)
- [A branch that kept receiving pushes could not be deleted](bug-busy-branch-cannot-be-deleted.md)
- [A cancellation did not end a wait for the lock](bug-cancelled-lock-wait.md)
- [A cascade that won against a retired write outlived its delete](bug-cascade-outlives-delete-after-retirement.md)
- [A CHECK conflict retracted every increment of a counter](bug-check-conflict-retracts-all-increments.md)
- [A slow `CHECK` on a merged row stalled the pushes of all databases](bug-check-stalls-all-databases.md)
- [A child that followed `anabranch_commit` took another parent](bug-child-after-commit-function.md)
- [A child referred to a row that had moved to the key of its parent](bug-child-follows-moved-row.md)
- [`ours` gave the child of a deleted row to the next row with its key](bug-child-follows-next-row-with-key.md)
- [Each new child read all missed writes of its parent](bug-child-inserts-read-parent-repeatedly.md)
- [A cascaded child did not return if its other parent had a new key](bug-child-of-updated-parent-stays-deleted.md)
- [A child passed to a different row under the key of its deleted parent](bug-child-passes-to-reinserted-parent.md)
- [A child of a reinserted row passed to the row that a resolution restored](bug-child-passes-to-restored-row.md)
- [A child that a later file rekeys made every late update of its parent conflict](bug-child-rekeyed-in-later-file.md)
- [The children of two equal rows end up on one](bug-children-of-equal-rows.md)
- [Children did not follow the retraction or restoration of their parent's insert](bug-children-of-undone-inserts.md)
- [A choice deleted a child that `resolve --sql` had moved](bug-choice-deletes-moved-child.md)
- [`ours` subtracted a deleted child twice from a migrated count](bug-choice-subtracts-deleted-orphan-twice.md)
- [A choice undid an independent write to the same key](bug-choice-undoes-independent-write-to-key.md)
- [A choice undid late updates that had not moved the row](bug-choice-undoes-updates-that-moved-no-row.md)
- [Choices over key updates that the check of a resolution misses](bug-choices-over-key-updates.md)
- [A library claim was acknowledged with an outdated read](bug-claim-after-function-accepts-stale-read.md)
- [A claim that assigned a constant to a counter was not guarded](bug-claim-assigns-counter.md)
- [A claim in doubt won without its writes to local tables](bug-claim-loses-local-writes.md)
- [No sync settled the claim of a clone that was newer than its remote](bug-claim-of-newer-clone-stays-in-doubt.md)
- [A claim with `OR IGNORE` or `OR REPLACE` was accepted on stale cells](bug-claim-skips-row-by-stale-cells.md)
- [A claim whose token was refused stayed in doubt](bug-claim-with-invalid-token.md)
- [A migration that dropped any row hid newer writes from a resolution](bug-cleanup-migration-hid-newer-writes.md)
- [`cluster status` failed once the first admin token was revoked](bug-cluster-status-after-rotation.md)
- [COLLAPSE published a violated foreign key](bug-collapse-leaves-dangling-reference.md)
- [A collection freed the commits of a clone whose store was moved](bug-collection-of-moved-store.md)
- [Rows that collide in one key exceeded the memory limit](bug-colliding-rows-exceed-memory.md)
- [The command model reported correct histories as failures](bug-command-model-confuses-rows.md)
- [The command model did not follow some hints](bug-command-model-ignores-hints.md)
- [A commit applied twice after `reset`](bug-commit-applies-twice-after-reset.md)
- [`anabranch_commit` replaced the snapshot of its transaction](bug-commit-function-snapshot.md)
- [A commit in doubt changed the result of a resolution](bug-commit-in-doubt-changes-resolution.md)
- [A commit of f550863 that listed a dropped column could not be delivered](bug-commit-lists-dropped-column.md)
- [A commit of many tables blocked every sync](bug-commit-of-many-tables-blocks-sync.md)
- [`COMMIT` succeeded for a transaction that was gone](bug-commit-without-effect.md)
- [Some commits in doubt counted as shared](bug-commits-in-doubt-count-as-shared.md)
- [Commits and claims went to a remote that the user had not meant](bug-commits-reach-wrong-remote.md)
- [A computed bound of `24:00:00` precedes its day](bug-computed-end-of-day.md)
- [A child that a resolution did not have passed to the winning insert](bug-concurrent-child-of-replaced-insert.md)
- [Two transactions stored one content under two ordinals](bug-concurrent-content-ordinals.md)
- [A child stays deleted if its two parents return concurrently](bug-concurrent-return-of-parents.md)
- [A push that failed with a conflict had published its migration](bug-conflicted-upgrade-push.md)
- [A conflict across a migration retracted every increment of a counter](bug-constraint-across-migration-retracts-all-increments.md)
- [A constraint conflict retracted every write to its cell](bug-constraint-retracts-whole-row.md)
- [The switch to a type change held all pushes of its branch](bug-conversion-check-holds-pushes.md)
- [A conversion's map of one column redirected or erased references](bug-conversion-map-redirects-children.md)
- [A copy's collection removed its original's unpushed commits](bug-copied-link-to-moved-store.md)
- [Uncommitted writes of a restored clone applied twice](bug-copied-uncommitted-writes-apply-twice.md)
- [A copy without lineage passed to another row where no redirect showed it](bug-copy-passes-without-redirect.md)
- [A copy of a clone raced with the automatic collection](bug-copy-races-with-automatic-gc.md)
- [A copied clone with a read token could never discard its commit](bug-copy-with-read-token-cannot-reset.md)
- [A CSV file with one named column kept its delimiters](bug-csv-header-with-one-name.md)
- [A fetch daemon wrote a dangling mirror into a store that had replaced its own](bug-daemon-damages-replaced-store.md)
- [Many branches of one database stopped all checkpoints](bug-database-record-too-large.md)
- [A date parameter with an offset became another day](bug-date-parameter-becomes-previous-day.md)
- [A delayed request acted after its command had ended](bug-delayed-changes.md)
- [A row returned to its former key without its children](bug-delete-after-retracted-key-update.md)
- [The winning delete of a split-off row retracted updates of other tables](bug-delete-of-split-row-retracts-other-updates.md)
- [A delete removes one of the identical rows that have replaced its row](bug-delete-takes-late-identical-insert.md)
- [A delete under a row's new key was lost when the key update was undone](bug-delete-under-undone-key.md)
- [A deleted child was subtracted twice from a migrated count](bug-deleted-orphan-subtracted-twice.md)
- [A deleted upstream branch gave an error without a hint](bug-deleted-upstream-has-no-hint.md)
- [Two deletes of different identical rows counted once](bug-deletes-of-identical-late-inserts-count-once.md)
- [Two deletes of one key conflict although both leave no row](bug-deletes-of-one-key-conflict.md)
- [Deletes at two versions hid a reinsert across a REKEY](bug-deletes-of-two-versions-miss-reinsert.md)
- [A prepared statement changed its result type without saying so](bug-described-result-types.md)
- [A paused reader of a diff blocked garbage collection](bug-diff-reader-guard.md)
- [A diff showed changes that no commit had made](bug-diff-recomputes-irreproducible-migration.md)
- [A child that was deleted directly returned with its parent](bug-directly-deleted-child-returns.md)
- [A discarded commit was accepted after its doubt was forgotten](bug-discarded-push-is-accepted.md)
- [A download shortened the log of every clone of its store](bug-download-shortens-log.md)
- [An earlier release replaced a newer backup](bug-earlier-release-replaces-backup.md)
- [psql could not connect to a server with an Ed25519 certificate](bug-edwards-certificate.md)
- [A bound of `24:00:00` preceded its day beside a parameter](bug-end-of-day-beside-parameter.md)
- [`ours` never ends after a late cascade and a reinsert](bug-endless-automatic-resolution.md)
- [After `theirs` on equal inserts, the winner's next update conflicts](bug-equal-insert-conflicts-with-winner.md)
- [A cell conflict discarded the other cells of an equal insert](bug-equal-insert-loses-other-cells.md)
- [Equal writes to a local table at two versions counted once](bug-equal-local-writes-fuse.md)
- [`--ours` for a moved row discarded the other side's insert](bug-equal-moves-discard-insert.md)
- [A row that both sides moved had its counter doubled](bug-equal-moves-double-counter.md)
- [Two equal resolutions insert their row twice under `KEEP`](bug-equal-resolutions-insert-twice.md)
- [`sql` reported another outcome than it had](bug-exit-status-of-sql.md)
- [An expression took the name of its first call](bug-expression-named-after-first-call.md)
- [A failed cursor reported the end of its rows](bug-failed-portal.md)
- [A failed repair asked for a repair](bug-failed-repair-asks-for-repair.md)
- [A sync that failed did not report the conflicts that it had resolved](bug-failed-sync-hides-resolution.md)
- [A voter that could not write kept a rebooted voter out](bug-failing-disk-blocks-rebooted-voter.md)
- [Open failures of the history simulation](bug-failures-of-generated-histories.md)
- [A retirement overlooked a clone after a node was killed](bug-first-contact-is-lost.md)
- [The first push conflicted with its author's own `DROP TABLE`](bug-first-push-conflicts-with-own-migration.md)
- [Foreign key actions attached children to another parent](bug-foreign-key-actions-in-sql.md)
- [An undone delete did not undo exactly its foreign key actions](bug-foreign-key-actions-of-undone-deletes.md)
- [`COMMIT` on a forked reader stored its parent's writes](bug-fork-commits-writes-of-parent.md)
- [The marks of former keys did not tell which keys had changed rows](bug-former-key-marks.md)
- [A frozen database accepted upgrades and retirements](bug-frozen-upgrade.md)
- [`gc` failed after a successful repair](bug-gc-fails-after-repair.md)
- [Four generated histories differed from their oracle](bug-generated-histories.md)
- [A graft caused conflicts after the recovery was complete](bug-graft-causes-false-conflict.md)
- [The guard missed references that had passed to another parent](bug-guard-misses-passed-references.md)
- [A copy with hard links wrote to the original's state](bug-hard-linked-copy.md)
- [A choice undid a delete that no conflict had named](bug-hidden-delete-is-undone.md)
- [Row history showed a reverted insert as an update](bug-history-after-bulk-write.md)
- [After a change of upstream, older history was asked of the wrong branch](bug-history-read-from-wrong-branch.md)
- [A value that was read from `anabranch_history` lost an update](bug-history-read-is-not-recorded.md)
- [The history of a row showed a value that the row never had](bug-history-shows-inverted-write.md)
- [A voter whose disk hung kept a rebooted voter out](bug-hung-disk-blocks-rebooted-voter.md)
- [Identical rows lost a late insert, or survived a revert](bug-identical-rows-lose-writes.md)
- [A late identical row stalled its sync across a rekey and a move](bug-identical-rows-through-two-migrations.md)
- [An import from a pipe blocked its producer](bug-import-blocks-producer.md)
- [An import dropped a table that was named like the storage of an index](bug-import-drops-table-named-like-index-storage.md)
- [An import stored equal content twice under `ON DUPLICATE FAIL`](bug-import-duplicates-content.md)
- [An imported row took the identity of a deleted row](bug-imported-row-inherits-origin.md)
- [A parameter from a subquery was sorted as text among numbers](bug-indirect-parameter-sorts-as-text.md)
- [A parameter in `coalesce` or a subquery had another type than a direct one](bug-indirect-parameter-types.md)
- [Two appends to a ledger became one](bug-insert-from-own-table-fuses.md)
- [An underflow was stored as the smallest integer](bug-integer-underflow.md)
- [Two transactions committed a mixture of their assignments](bug-interleaved-transactions.md)
- [A child passed to an identical row after its parent had moved](bug-keep-child-after-push.md)
- [An insert conflicts with a late insert and delete of an identical row](bug-keep-insert-conflicts-with-late-deleted-insert.md)
- [An insert of `resolve --sql` fused with an identical row](bug-keep-insert-of-resolution-fuses.md)
- [Two reinserts of an identical row became one across a migration](bug-keep-reinserts-fuse-across-migration.md)
- [Two reinserts of an identical row become one if each has a child](bug-keep-reinserts-with-children-fuse.md)
- [A key that passed to a row with equal cells often had no write](bug-key-passes-to-equal-row.md)
- [A key update hid a change that reached its row from underneath](bug-key-update-hides-older-change.md)
- [A key update in `resolve --sql` merged as plain writes](bug-key-update-in-sql-resolution.md)
- [An update of a primary key merged as unrelated writes to two keys](bug-key-update-merges-by-key.md)
- [A late key update was missed for a row that a migration copies without lineage](bug-key-update-of-untraced-source.md)
- [A key update and the other cells of its row lost together](bug-key-update-takes-other-cells.md)
- [Key updates inside a bulk write merged as plain writes](bug-key-updates-in-bulk-write.md)
- [The check of a parent without a primary key compared unrelated rows](bug-keyless-parent-check-reads-unrelated-deletes.md)
- [A child passes to another row without a primary key after a retraction](bug-keyless-parent-is-replaced-after-retraction.md)
- [A child passes to another row of a table without a primary key](bug-keyless-parent-is-replaced.md)
- [A migration's join had no limit on a node](bug-large-join-has-no-limit.md)
- [A late commit evaluated a step once for each of its rows](bug-late-commit-evaluates-step-for-each-row.md)
- [A late commit lost a value in a migration that kept its row](bug-late-commit-loses-value.md)
- [A late commit gave a key to another row](bug-late-commit-redirects-key.md)
- [A late commit renumbered a row that a migration inserts](bug-late-commit-renumbers-seeded-row.md)
- [A recovery pushed late commits before their lost migration](bug-late-commits-precede-lost-migration.md)
- [A late delete cannot win against a reinsert across a REKEY](bug-late-delete-cannot-win-against-reinsert.md)
- [A late delete did not conflict with a newer insert across a REKEY](bug-late-delete-misses-insert-after-rekey.md)
- [A late write to one of many identical rows stalled all databases](bug-late-write-to-identical-rows.md)
- [The delete of a later row removed the row that returned to its key](bug-later-delete-removes-restored-row.md)
- [A leader that only the nodes could reach stopped all pushes](bug-leader-unreachable-for-clients.md)
- [A leader with a full or hung disk kept leading](bug-leader-with-bad-disk.md)
- [The library stored another value than its parameter](bug-library-parameters.md)
- [A quoted number or time was compared as text](bug-literal-compared-by-spelling.md)
- [Local rows vanished with a switch or a deleted branch](bug-local-rows-lost-with-branches.md)
- [A branch computed an irreproducible migration from a local source](bug-local-source-recomputes-irreproducible-migration.md)
- [The switch to a migration that fills a local table held the pushes of its branch](bug-local-step-holds-pushes.md)
- [A local table read as empty at a revision](bug-local-table-of-revision.md)
- [A parent in the log was not accepted as a revision](bug-log-parent-is-no-revision.md)
- [The messages around a single write kept or missed the lock](bug-lone-write-messages.md)
- [A commit with a very long message could not be pushed](bug-long-commit-message.md)
- [An index entry over the size limit blocked a clone](bug-long-index-entry-blocks-clone.md)
- [A late write to a lookup table replaced the winner of a deduplication](bug-lookup-selects-another-winner.md)
- [A losing cascade stood if the winner had deleted the same child](bug-losing-cascade-outlives-revert.md)
- [A losing key update took the children of its row's UNIQUE value with it](bug-losing-key-update-discards-child.md)
- [A cancel request between two statements was lost](bug-lost-cancel.md)
- [`migrate abort` refused a migration that a restore had lost](bug-lost-migration-cannot-be-aborted.md)
- [A node never recovered from one failed sync](bug-lost-puts-stop-node.md)
- [A repeated sync did not list the rows that `COLLAPSE` dropped](bug-lost-reply-hides-collapsed-row.md)
- [The loss of the segment with the last entry was not reported as damage](bug-lost-segment-with-last-entry.md)
- [The manual omitted files that adding a node needs](bug-manual-omits-files-for-new-node.md)
- [Failed syncs of 0.1.0 kept a clone from being converted](bug-marks-of-released-clone-block-conversion.md)
- [A merge after a reset brought a claim without its local writes](bug-merge-after-reset-applies-part-of-claim.md)
- [`merge before-recovery` succeeded without the lost rows](bug-merge-of-recovery-branch.md)
- [A branch of the remote stayed at a retired version](bug-merged-branch-outlives-retirement.md)
- [`migrate` continued on the branch to which another process had switched](bug-migrate-continues-on-other-branch.md)
- [A migration's ON UPDATE CASCADE moved a row twice](bug-migration-cascade-applies-twice.md)
- [A `migration` conflict retracted all of the losing side's writes to its row](bug-migration-conflict-retracts-row.md)
- [A migration's DELETE ignored ON DELETE RESTRICT](bug-migration-ignores-restrict.md)
- [A migration's insert took an edited row for its duplicate](bug-migration-insert-meets-edited-row.md)
- [A migration ran the Down section of a goose file](bug-migration-runs-down-section.md)
- [A pull took the rows of another database with the same ID](bug-mirror-of-other-database.md)
- [A late move conflicts with a copy that keeps its key](bug-move-conflicts-with-unmoved-copy.md)
- [A moved row gained the counter of the insert that it defeated](bug-moved-row-gains-counter.md)
- [`serve` loses commits after only `segments` was moved](bug-moved-segments-directory.md)
- [`serve` confirmed commits that it wrote to a deleted store](bug-moved-store-loses-commits.md)
- [A new clone lacked the rows of local statements](bug-new-clone-lacks-local-rows.md)
- [A new clone skipped the local statements of migrations](bug-new-clone-skips-local-statements.md)
- [A new leader accepted a push that broke the staged migration](bug-new-leader-skips-staged-check.md)
- [One choice restores a parent but leaves its reference NULL](bug-null-before-return-of-parent.md)
- [A branch kept its own result of a migration after merging main](bug-offline-branch-keeps-other-migration-result.md)
- [Offline, `origin/main` lacked the clone's own acknowledged push](bug-offline-remote-revision-is-stale.md)
- [A local table read as empty on a branch of an older version](bug-older-branch-lacks-local-rows.md)
- [A cell that had won at an older version could not lose at a newer one](bug-opposite-choices-at-two-versions.md)
- [`ours` against an opposite resolution restores a parent without its child](bug-opposite-resolutions-of-cascade.md)
- [Opposite resolutions discarded the writes of both sides](bug-opposite-resolutions.md)
- [A commit did not tell which row a key update had moved](bug-origin-of-moved-row.md)
- [`--on-conflict ours` stopped at the second update of a deleted and rekeyed row](bug-ours-delete-stops-after-rekey.md)
- [`ours` deleted their new row after an uncommitted move from a converted key](bug-ours-deletes-insert-after-uncommitted-move-of-converted-key.md)
- [`ours` deleted their new row under a key that our row left after a conversion](bug-ours-deletes-insert-at-converted-key.md)
- [`ours` deletes another clone's row under a key that our row had left](bug-ours-deletes-insert-at-vacated-key.md)
- [`ours` discarded some cells of a key update](bug-ours-drops-cells-of-key-update.md)
- [`ours` discarded a new child that a foreign key action would have kept](bug-ours-drops-child-with-action.md)
- [`ours` is refused although our row had returned to its converted key](bug-ours-is-refused-after-return-to-converted-key.md)
- [`ours` is refused for a winning `ON UPDATE CASCADE`](bug-ours-refused-for-repeated-cascade.md)
- [`ours` cannot delete a row whose grandchild a resolution has restored](bug-ours-refused-for-restored-grandchild.md)
- [A cascade along two foreign keys into a primary key was refused](bug-overlapping-cascade-refused.md)
- [A migration file of 1 GiB was read before it was refused](bug-oversized-migration-is-read.md)
- [The shell committed half of a transaction](bug-parse-error-in-transaction.md)
- [A count or a partial copy hid the loss of a row](bug-partial-copy-hides-lost-row.md)
- [Pasted statements became a commit message](bug-pasted-dot-command.md)
- [A node of another release counted as absent](bug-peer-of-other-release-seems-absent.md)
- [A piped import needed write access beside the clone's files](bug-piped-import-needs-writable-directory.md)
- [Contention broke psycopg's `executemany`](bug-pipeline-serialization.md)
- [asyncpg's pools could not take a connection back](bug-pool-reset.md)
- [A query with a row limit recorded no reads](bug-portal-reads.md)
- [`jsonb`, `LIKE` and some casts silently differed from PostgreSQL](bug-postgresql-syntax-differs.md)
- [A clone or a backup took over another clone's private store](bug-private-store-is-taken-over.md)
- [A promoted replica did not know that a voter had changed hosts](bug-promoted-replica-misses-incarnation.md)
- [`ours` could not delete a row whose children a migration had rekeyed](bug-provisional-delete-leaves-rekeyed-children.md)
- [Opposite resolutions in a clone and its copy lose both writes](bug-pull-of-copy-settles-inherited-commits.md)
- [`push` reported success for a refused commit after a claim in doubt](bug-push-hides-refusal-after-claim.md)
- [A stopped sync outlived the push of its commits](bug-push-keeps-stopped-merge.md)
- [A push left a clone with only the local rows of a claim](bug-push-settles-part-of-claim.md)
- [The shape of a query hid the source of a copy](bug-query-shape-hides-untraced-copy.md)
- [A `RANGE` frame ignored its offset over times](bug-range-frame-over-times.md)
- [A newer write passed to another row of a ranked copy](bug-ranked-copy-passes-to-other-row.md)
- [A read of a dropped column broke later writes](bug-read-of-dropped-column.md)
- [Reads were lost when a row was replaced or changed its key](bug-reads-of-moved-rows.md)
- [A record whose sync had failed counted as durable after a kill](bug-record-trusted-after-failed-sync.md)
- [The recorded path of a shared store could be unusable](bug-recorded-store-path.md)
- [After a restore and an upgrade, two hints named each other](bug-recover-and-migrate-cycle.md)
- [A branch that was recovered after a graft lost its inherited rows](bug-recovered-branch-behind-graft.md)
- [A recovered branch asked for an upgrade, or lacked inherited rows](bug-recovered-branch-needs-upgrade.md)
- [A recovered branch published every migration again](bug-recovered-branch-republishes-migrations.md)
- [`push --recover` created a branch at the wrong entry, or not at all](bug-recovered-branch-start.md)
- [A recovered late commit dropped a row without a conflict](bug-recovered-late-commit-drops-row.md)
- [A recovered maximum hid a later write](bug-recovered-maximum.md)
- [A recovered migration changed acknowledged rows silently](bug-recovered-migration-changes-rows.md)
- [A recovery across a migration counted a counter's initial value twice](bug-recovery-counts-insert-twice.md)
- [A recovery in three parts lost the child of a moved parent](bug-recovery-in-three-parts-loses-child.md)
- [A recovery in three parts gave wrong values](bug-recovery-in-three-parts.md)
- [A key update that was recovered last left its former key](bug-recovery-keeps-former-key-below-migration.md)
- [A recovery took a copied commit for evidence of the same branch](bug-recovery-merges-branch-of-deleted-source.md)
- [A recovery merged a branch with a deleted one of the same name](bug-recovery-merges-deleted-branch.md)
- [A recovery misidentified a branch](bug-recovery-misidentifies-branch.md)
- [`cluster recover` on a diverged node took over a healthy cluster](bug-recovery-on-diverged-node.md)
- [A recovery out of order undid a key change or a delete](bug-recovery-out-of-order.md)
- [`ours` was refused for a lost child of a parent with a new key](bug-recovery-refuses-child-of-updated-key.md)
- [A recent clone could not deliver commits that depend on lost rows](bug-recovery-refuses-ours.md)
- [A recovery across a migration restored a deleted child](bug-recovery-restores-deleted-child.md)
- [A recovery in two parts brought back deleted rows and values](bug-recovery-resurrects-deleted-rows.md)
- [A recovery retracted a key update for the sake of a later child](bug-recovery-retracts-key-update-for-child.md)
- [`push --recover` overwrote a newer write when a clock was behind](bug-recovery-trusts-clocks.md)
- [A recovery overwrote a renumbered row for the sake of a child](bug-recovery-with-newer-child-overwrites-row.md)
- [`push --recover` failed forever after a bulk commit, or without a log](bug-recovery-without-bulk-trees.md)
- [A recursive migration ran for ever on a cycle, or filled the disk](bug-recursion-on-a-cycle.md)
- [A child referred to whichever row had its key in the end](bug-reference-to-reused-key.md)
- [Two inserts became one row if one was edited and had a child](bug-referenced-rows-fuse.md)
- [`--on-conflict` could not resolve a conflict on an aggregate](bug-refusal-without-rows.md)
- [A retirement overlooked work that a frozen database had refused](bug-refused-push-is-not-recorded.md)
- [A rehearsal filled the disk](bug-rehearsal-fills-disk.md)
- [A rehearsal skipped the steps of local tables](bug-rehearsal-skips-local-steps.md)
- [Another clone's child stays with a key that one commit deletes and inserts](bug-reinsert-within-one-commit.md)
- [One node's certificate, or an old leader hint, failed the whole call](bug-rejected-connection-ends-failover.md)
- [A relative path selected the wrong clone](bug-relative-path-selects-other-clone.md)
- [A converted clone took a second remote as its default](bug-release-upgrade-changes-default-remote.md)
- [The branch that an abort of 0.1.0 kept applied a commit twice](bug-released-abort-branch-repeats-commit.md)
- [Two inserts of release 0.1.0 fused although it had never merged them](bug-released-keep-inserts-fuse.md)
- [`remove-node` removed a voter that the quorum needed](bug-removal-of-needed-voter.md)
- [`remove-node` reported the removal of an address that was no member](bug-removal-of-unknown-node.md)
- [`ours` dropped a new child after its parent was reloaded and renamed](bug-rename-after-reload-drops-child.md)
- [`ours` dropped a new child after a rename beside thousands of replacements](bug-rename-beside-replacements-drops-child.md)
- [Commits on a renumbered migration could not be merged](bug-renumbered-migration-strands-commits.md)
- [A transaction reported a missing chunk after a `chmod` of its clone](bug-reopened-store-fails-transaction.md)
- [One child of a reordered parent took quadratic time and memory on the node](bug-reordered-parent-exhausts-memory.md)
- [A repair by root left a store that the clone's owner could not use](bug-repair-by-root-locks-out-owner.md)
- [A repair could not read the clone's own commits](bug-repair-loses-own-work.md)
- [A NULL that had won a conflict outlived its delete](bug-repeated-action.md)
- [A rebooted voter that accepted no connections deposed every leader](bug-repeated-fence.md)
- [A repeated migration conflicts with a local edit from before its abort](bug-repeated-migration-conflicts-with-local-edit.md)
- [The check for repeated commits refused correct logs and missed two cases](bug-repetition-check-too-strict-and-too-lax.md)
- [A replaced column hid that a different row had a parent's key](bug-replaced-column-hides-reinserted-parent.md)
- [`reset` was refused until a sync had pushed the unwanted commit](bug-reset-after-accepted-claim.md)
- [`reset --hard HEAD~1` did not undo a merge](bug-reset-through-merge-commit.md)
- [A resolution addressed a row that was separated because of it](bug-resolution-addresses-its-own-separation.md)
- [A choice undid key updates, inserts and deletes that no conflict had named](bug-resolution-undoes-unnamed-writes.md)
- [`resolve` decided conflicts that another conflict had hidden](bug-resolve-decides-hidden-conflicts.md)
- [`resolve` decided conflicts that it had not listed](bug-resolve-decides-unlisted-conflicts.md)
- [A restored cascade replaced a later assignment](bug-restored-cascade-replaces-assignment.md)
- [Across a rekey, a restored child brought back a deleted parent](bug-restored-child-across-rekey.md)
- [A restored reference brought back a parent that no conflict named](bug-restored-child-restores-deleted-parent.md)
- [A restored key update took the new child of the row that had its key](bug-restored-key-update-takes-new-child.md)
- [A row won against its delete, but lacked writes that the winner had](bug-restored-row-lacks-children.md)
- [A resolution gave a child to another row](bug-restored-swap-takes-child.md)
- [Neither side could win against a retired cascade](bug-retired-cascade-refuses-both-sides.md)
- [Neither side could win a merge with the child of an undeliverable row](bug-retired-parent-blocks-branch-merge.md)
- [A retirement ignored the clones that held lost commits](bug-retirement-after-restore.md)
- [A retirement changed how a live write merged](bug-retirement-hides-concurrent-write.md)
- [A retirement ignored a commit that only a second remote had](bug-retirement-ignores-commit-of-second-remote.md)
- [A retirement ignored a late commit that a restore had lost](bug-retirement-ignores-lost-late-commit.md)
- [A directly deleted child returned with its parent after a retirement](bug-retraction-of-repeated-cascade-restores-deleted-child.md)
- [An error advised to repeat statements that had taken effect](bug-retry-after-partial-effect.md)
- [`RETURNING` reads `'now'` in a common table again](bug-returning-reads-clock-again.md)
- [`RETURNING` computed a random common table again](bug-returning-recomputes-common-table.md)
- [A reused UNIQUE value redirected a concurrent child](bug-reused-unique-value-redirected-child.md)
- [After `ours`, a child referred to the row that reused its UNIQUE value](bug-reused-value-after-ours.md)
- [A revert restored a reference to another row, or left values that a key update had copied](bug-revert-after-key-update.md)
- [The revert of an edit is lost after a concurrent separation](bug-revert-after-separation.md)
- [A hint of `revert` fails on a branch that was never pushed](bug-revert-hint-on-unpushed-branch.md)
- [A revert restored a parent without the children that a resolution had detached](bug-revert-lacks-child-of-resolution.md)
- [`revert` decided by rows, and not by the status of writes](bug-revert-of-hidden-writes.md)
- [A write returned although it had been reverted](bug-revert-of-losing-write.md)
- [The revert of a merge commit succeeded without an effect](bug-revert-of-merge-commit.md)
- [The revert of a key update brought back a deleted row](bug-revert-of-renumbering-restores-deleted-row.md)
- [A revert brought back a write that had been reverted](bug-revert-restores-reverted-loser.md)
- [A merge lost an identical row whose move release 0.2.0 had reverted](bug-reverted-move-of-earlier-release-loses-row.md)
- [Reverts succeeded without effect, or redirected a child](bug-reverts-with-wrong-results.md)
- [A revision before a separating commit had one row for two inserts](bug-revision-before-separation-fuses-rows.md)
- [A migration that rewrote a UNIQUE value hid its reuse](bug-rewritten-value-hides-reuse.md)
- [Root left files in a user's clone that the user could not read](bug-root-creates-files-in-clone.md)
- [A long history of one row blocked a small commit](bug-row-history-blocks-commit.md)
- [A query with a row limit returned a row of a later snapshot](bug-row-limit-skips-isolation-check.md)
- [A new clone trusted a store that `rsync` had restored over newer files](bug-rsync-restore-blocks-new-clone.md)
- [A script's savepoint outlived COMMIT](bug-script-savepoint-outlives-commit.md)
- [`sql --commit --sync` could sync another branch](bug-script-syncs-other-branch.md)
- [A script ignored `READ ONLY`, and counted rows that it rolled back](bug-script-transactions.md)
- [A script wrote to the branch that another process had switched to](bug-script-writes-to-other-branch.md)
- [`ours` discarded an unrelated insert when a retired write caused the conflict](bug-search-blames-unrelated-insert.md)
- [A second BEGIN in a script kept the writes before it](bug-second-begin-moves-rollback-point.md)
- [The second clone with a short log dropped the rows that were still lost](bug-second-recovering-clone.md)
- [A second resolution against a retired delete discarded the first one's writes](bug-second-restoration-after-retirement.md)
- [A second forced retirement dropped a commit without naming it](bug-second-retirement-drops-commit.md)
- [A second `resolve --sql` stored a wrong counter](bug-second-sql-resolution-miscounts-counter.md)
- [A copy passed to another row if no window function selected it](bug-selected-copy-passes-to-other-row.md)
- [A row that only ranked the copied row counted as its source](bug-selecting-row-counts-as-source.md)
- [A second separation of identical inserts undid a revert](bug-separation-undoes-revert.md)
- [A losing delete undid an assignment beside its SET DEFAULT action](bug-set-default-undoes-assignment.md)
- [A resolution lost a child that `ON DELETE SET NULL` would have kept](bug-set-null-in-resolutions.md)
- [A settled claim reported its applied local writes as missing](bug-settled-claim-applies-local-writes-twice.md)
- [A settlement hid from a clone that the remote had lost its commits](bug-settlement-hides-lost-entry.md)
- [A copy of a node overwrote the node's witness](bug-shared-default-witness.md)
- [`show` did not print the rows of a commit after a retirement](bug-show-after-retirement.md)
- [`show origin/main` failed before a pull](bug-show-of-remote-branch.md)
- [The ID from `show HEAD` named only its author's state](bug-shown-id-names-authors-state.md)
- [A node that always answers after 400 ms is never reached](bug-slow-node-is-never-reached.md)
- [`resolve --sql` assigned a wrong count after a migration that scales it](bug-sql-assignment-after-scaling.md)
- [`resolve --sql` could not confirm a delete under an undone key](bug-sql-cannot-resolve-delete-of-undone-key.md)
- [`resolve --sql` cascaded through a reference that was in conflict](bug-sql-cascades-through-conflict.md)
- [`sql` failed if a migration ended at its start](bug-sql-command-races-migration.md)
- [`resolve --sql` deleted the other row's child after updating its key](bug-sql-delete-of-duplicate-takes-rekeyed-child.md)
- [`resolve --sql` could not resolve two updates of one key](bug-sql-delete-of-updated-key.md)
- [A row that `resolve --sql` inserts against a delete lacks its children](bug-sql-insert-of-deleted-row-drops-children.md)
- [A resolving update of both keys takes another row's child](bug-sql-rekey-of-duplicate-takes-child.md)
- [A losing `REPLACE` of `resolve --sql` left its children deleted](bug-sql-replace-keeps-children-deleted.md)
- [`resolve --sql` cascaded to the children of another row with the same value](bug-sql-resolution-cascades-to-duplicate.md)
- [`resolve --sql` wrote cells that it did not assign, and ignored local tables](bug-sql-resolution-scope.md)
- [Two SQL resolutions of one conflict both changed a counter](bug-sql-resolutions-count-twice.md)
- [An empty `integer unsigned` column became TEXT](bug-sqlite-import-ignores-affinity.md)
- [An SQLite import kept a default that failed every insert](bug-sqlite-import-keeps-failing-default.md)
- [`import --sqlite` left out a table and valid views](bug-sqlite-import-objects.md)
- [`import --sqlite` changed data without a notice](bug-sqlite-import-omissions.md)
- [An SQLite import stored a column's name in its cells](bug-sqlite-import-stores-column-name.md)
- [SQL within the limits overflowed the stack or took gigabytes](bug-sqlite-stack.md)
- [One branch that the remote could not serve blocked the repair of all](bug-stale-branch-blocks-repair.md)
- [Migrating a stale branch rolled back local rows](bug-stale-branch-rolls-back-local-rows.md)
- [A parent's REKEY left the content keys of its children stale](bug-stale-content-keys.md)
- [A statement above 32 MiB searched a stale index](bug-stale-index-in-large-statement.md)
- [A follower that could apply nothing was listed as serving](bug-stalled-node-reports-serving.md)
- [Stashed changes conflicted although later edits had removed the cause](bug-stashed-changes-merge-alone.md)
- [A migration kept a SQLite connection for each statement](bug-statement-count-exhausts-memory.md)
- [A resolving statement restores a child under another parent](bug-statement-restores-child-under-other-parent.md)
- [A stopped sync left a clone with only the local rows of a claim](bug-stopped-sync-applies-part-of-claim.md)
- [A store deletes a user's files in `pins`](bug-store-deletes-files-in-pins.md)
- [A store deleted a user's file in its directory](bug-store-deletes-unrelated-files.md)
- [`backup`, `clone --store` and `gc` destroyed another kind of store](bug-store-of-another-kind.md)
- [A sum overflowed in some clones only](bug-sum-overflow-depends-on-plan.md)
- [The remote published a migration on rows that its author's clone would reject](bug-switch-accepts-rejected-rows.md)
- [A switch during the bulk work of `migrate` migrated the other branch](bug-switch-during-bulk-work-migrates-other-branch.md)
- [The hint of `switch origin/main` named a command that is refused](bug-switch-hint-names-refused-branch.md)
- [A switch failed on the rows of the branch that it left](bug-switch-migrates-other-branch.md)
- [A migration recomputed a step under the clone's lock](bug-switch-recomputes-under-lock.md)
- [One connection's switch redirected another's writes](bug-switch-redirects-other-connection.md)
- [A recomputed switch never happened under load](bug-switch-starves-at-push-limit.md)
- [A sync after a partial recovery dropped the only copy of older commits](bug-sync-after-partial-recovery.md)
- [`sync --migrate` hid the loss of a claim](bug-sync-migrate-hides-lost-claim.md)
- [A sync of an older clone removed its own commit from its rows](bug-sync-removes-own-late-commit.md)
- [Text was compared with a BLOB, or in a set operation, without conversion](bug-text-beside-typed-values.md)
- [A lossless conversion of text lost digits](bug-text-conversion-loses-digits.md)
- [`theirs` after `ours` duplicated a row whose key was updated](bug-theirs-after-ours-duplicates-row.md)
- [`theirs` restores the deleted child of our retracted insert](bug-theirs-restores-deleted-child.md)
- [Times and dates as JDBC binds them gave wrong rows](bug-time-parameters.md)
- [A year before the common era was read as one of it](bug-timestamp-era.md)
- [The handshakes of waiting clients kept a cluster down](bug-tls-handshakes-prolong-outage.md)
- [A child of an open transaction changed its parent](bug-transaction-refers-to-reused-key.md)
- [After two retirements, a late insert conflicted with every new child](bug-two-retirements-conflict-with-all-children.md)
- [Two reverted deletes leave a child deleted after a retirement](bug-two-reverts-lose-child-after-retirement.md)
- [Two rolled-back disks of five could lose a write](bug-two-rollbacks-of-five-voters.md)
- [Two separations of identical inserts repeated an edited row](bug-two-separations-repeat-edited-row.md)
- [The shell dropped lines that arrived together](bug-typed-ahead-lines.md)
- [A mirror that was copied before the node's check of a migration blocked every sync](bug-unchecked-mirror-blocks-sync.md)
- [`ours` deletes an insert after an uncommitted move between two key conversions](bug-uncommitted-move-between-conversions.md)
- [The child of a concurrent transaction passed to a row that reused its parent's key](bug-uncommitted-reinsert.md)
- [A late update was discarded as an obsolete conflict](bug-uncopied-update-in-obsolete-conflict.md)
- [A write reached the equal copy of another source after a forced retirement](bug-undeliverable-commit-selects-equal-copy.md)
- [A completed resolution could not be pushed](bug-undeliverable-resolution.md)
- [Undoing or restoring a key update lost, repeated or restored rows](bug-undone-key-update-loses-rows.md)
- [Undoing a move lost updates of the moved row](bug-undone-move-loses-updates.md)
- [Undoing the move of a parent retracted an unrelated update](bug-undone-move-retracts-later-update.md)
- [Undoing a swap of keys changed rows that no conflict named](bug-undone-swap-changes-other-rows.md)
- [Undoing a swap of children undid an unrelated swap of parents](bug-undone-swap-takes-unrelated-swap.md)
- [A script that ended inside `BEGIN` was applied](bug-unfinished-script.md)
- [The check of references to UNIQUE values stalled pushes and had false conflicts](bug-unique-reference-check.md)
- [A commit did not tell which deletes a cascade had made](bug-unmarked-cascades.md)
- [A leader that its followers could not connect to blocked bulk pushes](bug-unreachable-leader-blocks-bulk-push.md)
- [An unreadable sector was not repaired](bug-unreadable-sector.md)
- [One migration kept a node from serving any database](bug-unstored-switch.md)
- [Untyped bytes and real numbers were read as other types](bug-untyped-bytes-and-reals.md)
- [An untyped parameter was compared as the wrong type](bug-untyped-parameters.md)
- [An update of an undone reinsert changed the restored row across a REKEY](bug-update-of-undone-reinsert-across-rekey.md)
- [An upgrade was published on a remote with another history](bug-upgrade-ignores-history.md)
- [An upgraded node missed the reinsert of a parent](bug-upgraded-index-lacks-deletes.md)
- [An upgraded node rebuilt its index at every start](bug-upgraded-node-rebuilds-index.md)
- [An upload that only the leader had room for stopped all databases](bug-upload-larger-than-followers.md)
- [A claim did not guard the keys that its upsert found absent](bug-upsert-absent-keys.md)
- [A UTF-16 file was imported with NUL bytes](bug-utf16-without-byte-order-mark.md)
- [A settlement or a migration blocked its clone while it waited for the remote](bug-waiting-for-remote-blocks-commits.md)
- [A removed or diverged node answered waiting pulls](bug-waiting-pull-without-barrier.md)
- [`--ours` for an insert overwrote the row that had moved to its key](bug-winning-insert-overwrites-moved-row.md)
- [`ours` repeated a winning write where a retraction was needed](bug-winning-write-repeated.md)
- [A winning write to a moved row changed the row that had its old key](bug-winning-write-to-separated-row.md)
- [`serve` cut column names that end in parentheses](bug-wire-column-names.md)
- [`serve` closed the connection after a write whose result it could not buffer](bug-wire-spool-failure.md)
- [A node did not recognize its own witness](bug-witness-depends-on-spelling.md)
- [A voter stayed without a witness after a write error](bug-witness-is-not-restored.md)
- [The witness on a former host hid a rollback](bug-witness-of-former-host.md)
- [A write discards the resolutions of an unfinished merge](bug-write-discards-partial-resolution.md)
- [A child or a delete missed the row that an undeliverable commit had given its key](bug-writes-after-undeliverable-key-change.md)
- [An undone delete restored its row with the wrong cells and children](bug-writes-behind-undone-deletes.md)
- [Updates of and references to two identical late inserts go to one row](bug-writes-to-identical-late-inserts-share-row.md)
