# Fixed bugs

- [`migrate abort` replayed a child onto another parent](abort-changes-parent.md)
- [`migrate abort` let a delete win over a pulled update](abort-confirms-delete-over-update.md)
- [An abort forgot the deletes that had emptied a local table](abort-forgets-local-deletes.md)
- [`migrate abort` ignored a changed merge rule](abort-ignores-merge-rule.md)
- [`migrate abort` delivered a row that no user had written](abort-keeps-provisional-write.md)
- [`migrate abort` lost a delete, and reordered an uncommitted write](abort-loses-or-reorders-writes.md)
- [`migrate abort` failed, or replayed half of a resolution, when older commits conflicted](abort-of-conflicting-commits.md)
- [A lost migration could not be aborted on an unpushed branch](abort-of-lost-migration-on-unpushed-branch.md)
- [An abort replayed a reused key with the cells of another row](abort-replays-reused-key.md)
- [`migrate abort` replayed a write on another row](abort-replays-write-on-other-row.md)
- [The fallback of `migrate abort` left out older commits and reverts](abort-rewind-drops-commits.md)
- [A collection that a lost file ended kept its removed segments open](aborted-collection-keeps-segments-open.md)
- [A store kept the result of every aborted migration](aborted-migration-keeps-result.md)
- [An abort in a copied clone applied an increment twice](aborts-in-copies-repeat-increment.md)
- [Acknowledged writes to identical rows conflicted after an upgrade](acknowledged-identical-rows-conflict.md)
- [A foreign key action outlived the delete that caused it](actions-without-cause.md)
- [`add-node` accepted another spelling of a member's address](add-node-accepts-alias.md)
- [Deletes conflicted across a migration although no side had the row](agreeing-deletes-conflict-across-migration.md)
- [`--as-of` failed for some commits after an irreproducible migration](as-of-after-irreproducible-migration.md)
- [`--as-of` failed at a commit that follows a cleanup and its migration](as-of-fails-after-cleanup.md)
- [The version control tables ignored `--as-of`](as-of-system-tables.md)
- [A backfilled count omitted a row that won against a retired delete](backfill-omits-row-after-retirement.md)
- [Background processes kept the context of the command that started them](background-processes-inherit-context.md)
- [A backup changed its hard-linked copy](backup-changes-hard-linked-copy.md)
- [A backup replaced the last copy of a lost branch](backup-dropped-lost-branch.md)
- [A backup replaced the last copy of acknowledged commits](backup-replaces-last-copy.md)
- [`BEGIN IMMEDIATE` took no lock](begin-immediate-took-no-lock.md)
- [A blank line of a CSV file with one column became a row](blank-csv-line-became-row.md)
- [A parameter was appended to a BLOB as text](blob-concatenation-appends-text.md)
- [A cursor saw the writes after it was opened](bound-portal.md)
- [`branch -d` deleted the last copy of a branch that a restore had lost](branch-d-after-restore.md)
- [`branch -d` deleted the only copy of lost rows](branch-d-deletes-before-recovery.md)
- [`branch -d` deleted the last copy of a lost branch without the remote's confirmation](branch-d-without-confirmation.md)
- [`branch -d` deleted the last copy of a pushed branch](branch-deletion-overlooks-loss.md)
- [A merge of two branches at a retired version had no resolution](branch-merge-at-retired-version.md)
- [A branch never got a late commit of main after its version was retired](branch-misses-retired-late-commit.md)
- [A branch could have the name of another revision](branch-name-shadows-revision.md)
- [A branch computed an irreproducible migration](branch-recomputes-irreproducible-migration.md)
- [A branch accepted a revert that `main` could not merge](branch-reverts-retired-commit.md)
- [Each branch ran the whole migration on every node, all at once](branch-upgrades-repeat-migration.md)
- [No garbage was collected while a version was built](build-stops-garbage-collection.md)
- [A branch that kept receiving pushes could not be deleted](busy-branch-cannot-be-deleted.md)
- [A cancellation did not end a wait for the lock](cancelled-lock-wait.md)
- [A node never freed the build of a cancelled upgrade](cancelled-upgrade-keeps-node-space.md)
- [A cascade that won against a retired write outlived its delete](cascade-outlives-delete-after-retirement.md)
- [A store that did not gain on the fleet kept its low priority](catch-up-without-gain.md)
- [A CHECK conflict retracted every increment of a counter](check-conflict-retracts-all-increments.md)
- [A slow `CHECK` on a merged row stalled the pushes of all databases](check-stalls-all-databases.md)
- [The fault checker took a claim that had run again for a concurrent write](checker-ignores-rerun-of-claim.md)
- [No fault checker noticed a wrong replay](checkers-miss-wrong-replay.md)
- [Each checkpoint encoded every branch](checkpoint-encodes-idle-branches.md)
- [A checkpoint kept the chunks of a root that a test had expired](checkpoint-keeps-expired-root-in-tests.md)
- [A child that followed `anabranch_commit` took another parent](child-after-commit-function.md)
- [A child referred to a row that had moved to the key of its parent](child-follows-moved-row.md)
- [`ours` gave the child of a deleted row to the next row with its key](child-follows-next-row-with-key.md)
- [Each new child read all missed writes of its parent](child-inserts-read-parent-repeatedly.md)
- [The losing delete of a claim did not restore the children that the claim had inserted](child-of-claim-stays-deleted.md)
- [A losing delete did not restore a child that it reached through a parent of the same commit](child-of-transient-parent.md)
- [A cascaded child did not return if its other parent had a new key](child-of-updated-parent-stays-deleted.md)
- [A child passed to a different row under the key of its deleted parent](child-passes-to-reinserted-parent.md)
- [A child of a reinserted row passed to the row that a resolution restored](child-passes-to-restored-row.md)
- [A child that a later file rekeys made every late update of its parent conflict](child-rekeyed-in-later-file.md)
- [The children of two equal rows end up on one](children-of-equal-rows.md)
- [Children did not follow the retraction or restoration of their parent's insert](children-of-undone-inserts.md)
- [A choice deleted a child that `resolve --sql` had moved](choice-deletes-moved-child.md)
- [A choice overwrote an assignment of `resolve --sql` without listing it](choice-drops-statement-write-unlisted.md)
- [`ours` subtracted a deleted child twice from a migrated count](choice-subtracts-deleted-orphan-twice.md)
- [A choice undid an independent write to the same key](choice-undoes-independent-write-to-key.md)
- [An earlier choice undid a revert that was made during the stopped merge](choice-undoes-later-revert.md)
- [A choice undid late updates that had not moved the row](choice-undoes-updates-that-moved-no-row.md)
- [Choices over key updates that the check of a resolution misses](choices-over-key-updates.md)
- [A library claim was acknowledged with an outdated read](claim-after-function-accepts-stale-read.md)
- [A claim that assigned a constant to a counter was not guarded](claim-assigns-counter.md)
- [A claim ignored a commit without writes, and its read of the root hash](claim-ignored-commit-without-writes.md)
- [A claim ignored what a failed or rolled-back write had read](claim-ignored-failed-write.md)
- [A claim ignored its reads of the history and the log](claim-ignored-read-of-history.md)
- [A claim ignored the constraints of a write that a later one replaced](claim-ignored-replaced-write.md)
- [A claim in doubt won without its writes to local tables](claim-loses-local-writes.md)
- [No sync settled the claim of a clone that was newer than its remote](claim-of-newer-clone-stays-in-doubt.md)
- [A claim with `OR IGNORE` or `OR REPLACE` was accepted on stale cells](claim-skips-row-by-stale-cells.md)
- [A claim whose token was refused stayed in doubt](claim-with-invalid-token.md)
- [A migration that dropped any row hid newer writes from a resolution](cleanup-migration-hid-newer-writes.md)
- [A closed Python connection kept its outcome from the next one](closed-python-connection-keeps-outcome.md)
- [`cluster init` overwrote the authority's key, and the key of the first node](cluster-init-overwrites-secrets.md)
- [`cluster status` failed once the first admin token was revoked](cluster-status-after-rotation.md)
- [`cluster status` failed as a whole for one node's expired certificate](cluster-status-fails-for-one-node.md)
- [`cluster up` added nodes to a cluster whose creation was interrupted](cluster-up-extends-interrupted-cluster.md)
- [COLLAPSE published a violated foreign key](collapse-leaves-dangling-reference.md)
- [A rollout took four times a store's initial disk space](collection-needs-several-copies.md)
- [A collection freed the commits of a clone whose store was moved](collection-of-moved-store.md)
- [The automatic collector removed the segments of a restored clone](collector-removes-restored-segments.md)
- [Rows that collide in one key exceeded the memory limit](colliding-rows-exceed-memory.md)
- [`--param` lacked checks of ambiguous values](command-line-parameters-lack-checks.md)
- [The command model reported correct histories as failures](command-model-confuses-rows.md)
- [The command model did not follow some hints](command-model-ignores-hints.md)
- [A commit applied twice after `reset`](commit-applies-twice-after-reset.md)
- [`anabranch_commit` did not sync in a commit mode](commit-function-did-not-sync.md)
- [`anabranch_commit` replaced the snapshot of its transaction](commit-function-snapshot.md)
- [A commit in doubt changed the result of a resolution](commit-in-doubt-changes-resolution.md)
- [A commit of f550863 that listed a dropped column could not be delivered](commit-lists-dropped-column.md)
- [A commit of many tables blocked every sync](commit-of-many-tables-blocks-sync.md)
- [`COMMIT` succeeded for a transaction that was gone](commit-without-effect.md)
- [Some commits in doubt counted as shared](commits-in-doubt-count-as-shared.md)
- [Commits and claims went to a remote that the user had not meant](commits-reach-wrong-remote.md)
- [`fetch --complete` took a recreated remote branch for a restore](completion-took-recreated-branch-for-restore.md)
- [A revert or a choice split a reference of several columns](composite-reference-is-split.md)
- [A computed bound of `24:00:00` precedes its day](computed-end-of-day.md)
- [Two rows became one although their transactions had computed the key](computed-key-fuses-rows.md)
- [One key change marked all inserts of a bulk write](computed-key-marks-whole-bulk-write.md)
- [A child that a resolution did not have passed to the winning insert](concurrent-child-of-replaced-insert.md)
- [Two transactions stored one content under two ordinals](concurrent-content-ordinals.md)
- [The clones of a store each repeated its migration](concurrent-migrates-repeat-work.md)
- [A child stays deleted if its two parents return concurrently](concurrent-return-of-parents.md)
- [A condition on the target table hid a key from a counter](condition-hides-counter-key.md)
- [A push that failed with a conflict had published its migration](conflicted-upgrade-push.md)
- [A conflict across a migration retracted every increment of a counter](constraint-across-migration-retracts-all-increments.md)
- [A constraint compared the result of `->>` as a number](constraint-compared-extracted-number.md)
- [A constraint conflict retracted every write to its cell](constraint-retracts-whole-row.md)
- [A contended cell starved a large sync](contended-cell-starves-large-sync.md)
- [A damaged control file made a backup unrestorable](control-file-blocks-restore.md)
- [The switch to a type change held all pushes of its branch](conversion-check-holds-pushes.md)
- [A conversion's map of one column redirected or erased references](conversion-map-redirects-children.md)
- [A copied or restored clone overwrote writes that it had never seen](copied-clone-overwrites-unseen-writes.md)
- [A copied integer key made equal inserts conflict](copied-integer-key-stops-equal-inserts.md)
- [A copy's collection removed its original's unpushed commits](copied-link-to-moved-store.md)
- [Uncommitted writes of a restored clone applied twice](copied-uncommitted-writes-apply-twice.md)
- [A copy of a clone after a pull could not sync](copy-after-pull-has-dangling-mirror.md)
- [A copy without lineage passed to the row that an earlier rekey gave its source's key](copy-of-rekeyed-row-passes-to-other-row.md)
- [A copy without lineage passed to another row where no redirect showed it](copy-passes-without-redirect.md)
- [A copy of a clone raced with the automatic collection](copy-races-with-automatic-gc.md)
- [A copy's key change of an uncommitted insert made a second row](copy-rekeys-uncommitted-insert.md)
- [A copy could not delete or rekey an inherited uncommitted insert](copy-retracts-inherited-insert.md)
- [A copied clone with a read token could never discard its commit](copy-with-read-token-cannot-reset.md)
- [Some keys from a counter escaped the mark of a computed insert](counter-key-escapes-the-mark.md)
- [A CSV file with one named column kept its delimiters](csv-header-with-one-name.md)
- [A fetch daemon wrote a dangling mirror into a store that had replaced its own](daemon-damages-replaced-store.md)
- [A collection waited for the fetch daemon during an outage](daemon-holds-guard-during-outage.md)
- [A damaged clone at a retired version could neither be repaired nor migrate](damaged-clone-at-retired-version.md)
- [Many branches of one database stopped all checkpoints](database-record-too-large.md)
- [A date that was an alternative to text was stored with a time](date-beside-text-got-time.md)
- [A date beside text had a time in a new view](date-beside-text-in-view.md)
- [A date parameter with an offset became another day](date-parameter-becomes-previous-day.md)
- [Arithmetic on `date()` used only the year](date-text-arithmetic-uses-year.md)
- [Garbage that awaited the next write made that write fail](deferred-removal-fills-disk.md)
- [A delayed request acted after its command had ended](delayed-changes.md)
- [A row returned to its former key without its children](delete-after-retracted-key-update.md)
- [The winning delete of a split-off row retracted updates of other tables](delete-of-split-row-retracts-other-updates.md)
- [A delete removed a row that a revert had returned two versions earlier](delete-removes-row-that-revert-restored.md)
- [A delete removes one of the identical rows that have replaced its row](delete-takes-late-identical-insert.md)
- [A delete under a row's new key was lost when the key update was undone](delete-under-undone-key.md)
- [A deleted child was subtracted twice from a migrated count](deleted-orphan-subtracted-twice.md)
- [A deleted upstream branch gave an error without a hint](deleted-upstream-has-no-hint.md)
- [Two deletes of different identical rows counted once](deletes-of-identical-late-inserts-count-once.md)
- [Two deletes of one key conflict although both leave no row](deletes-of-one-key-conflict.md)
- [Deletes at two versions hid a reinsert across a REKEY](deletes-of-two-versions-miss-reinsert.md)
- [A deletion on a full disk stopped all collections](deletion-on-full-disk-stops-collection.md)
- [The descendants of a left-out commit wrote other rows](descendant-of-repeated-commit-writes-other-row.md)
- [A prepared statement changed its result type without saying so](described-result-types.md)
- [A paused reader of a diff blocked garbage collection](diff-reader-guard.md)
- [A diff showed changes that no commit had made](diff-recomputes-irreproducible-migration.md)
- [A report with two counts made later equal seeds conflict](difference-of-counts-stops-seeds.md)
- [Nothing bounded the number of different migrations on a store](different-migrations-exhaust-memory.md)
- [A child that was deleted directly returned with its parent](directly-deleted-child-returns.md)
- [A discarded commit was accepted after its doubt was forgotten](discarded-push-is-accepted.md)
- [A download shortened the log of every clone of its store](download-shortens-log.md)
- [A node of 0.2.0 took a newer log for damage](earlier-node-takes-newer-log-for-damage.md)
- [An earlier release replaced a newer backup](earlier-release-replaces-backup.md)
- [psql could not connect to a server with an Ed25519 certificate](edwards-certificate.md)
- [A bound of `24:00:00` preceded its day beside a parameter](end-of-day-beside-parameter.md)
- [`ours` never ends after a late cascade and a reinsert](endless-automatic-resolution.md)
- [The entry index hid entries that a merge had fetched](entry-index-hides-fetched-entries.md)
- [After `theirs` on equal inserts, the winner's next update conflicts](equal-insert-conflicts-with-winner.md)
- [A cell conflict discarded the other cells of an equal insert](equal-insert-loses-other-cells.md)
- [Equal writes to a local table at two versions counted once](equal-local-writes-fuse.md)
- [`--ours` for a moved row discarded the other side's insert](equal-moves-discard-insert.md)
- [A row that both sides moved had its counter doubled](equal-moves-double-counter.md)
- [Two equal resolutions insert their row twice under `KEEP`](equal-resolutions-insert-twice.md)
- [Python's `executemany` returned only the rows of its last run](executemany-returns-last-rows.md)
- [A node's exhaustive collection left removed segments readable](exhaustive-collection-left-removed-segments-readable.md)
- [`sql` reported another outcome than it had](exit-status-of-sql.md)
- [A leader with an expired certificate stopped the cluster](expired-certificate-keeps-leading.md)
- [`show` and `log` failed for the own commits of a lazy clone with an expired root](expired-root-hid-undeliverable-commits.md)
- [An expression took the name of its first call](expression-named-after-first-call.md)
- [Every sync of every clone wrote the wide rows that another clone had updated](extension-copies-wide-rows.md)
- [`->>` stayed a number in stored values, compound queries and `nullif`](extracted-json-stays-a-number.md)
- [A compaction that did not fit left the disk full](failed-compaction-fills-disk.md)
- [A failed `fetch --complete` still converted the clone](failed-completion-converted-lazy-clone.md)
- [A message failed with an ordinary error and kept its remote write](failed-message-kept-remote-write.md)
- [A failed cursor reported the end of its rows](failed-portal.md)
- [A failed repair asked for a repair](failed-repair-asks-for-repair.md)
- [A sync that failed did not report the conflicts that it had resolved](failed-sync-hides-resolution.md)
- [A voter that could not write kept a rebooted voter out](failing-disk-blocks-rebooted-voter.md)
- [A new leader started the wait before a switch again](failover-restarts-switch-wait.md)
- [A kill or a failed write before the output lost an outcome](failure-before-output-loses-outcome.md)
- [Open failures of the history simulation](failures-of-generated-histories.md)
- [`watch` left a copy wrong after a claim, a push or a merge](feed-skips-merged-value.md)
- [A concurrent fetch defeated a repair](fetch-republishes-damaged-mirror.md)
- [A retirement overlooked a clone after a node was killed](first-contact-is-lost.md)
- [The first push conflicted with its author's own `DROP TABLE`](first-push-conflicts-with-own-migration.md)
- [Two concurrent runs of `fleet` chose the same ports](fleet-runs-share-ports.md)
- [A flipped bit in the daemon's cache gave wrong rows until the next compaction](flipped-bit-in-tail.md)
- [`serve --follow` omitted the warning of a second outage](follower-omitted-second-warning.md)
- [`serve --follow` stopped without a warning, and did not resume](follower-stops-silently.md)
- [A branch that followed a conversion of a key got a deleted row back](following-branch-keeps-deleted-row.md)
- [A following branch was refused for a value that it had merged from `main`](following-branch-refused-for-merged-row.md)
- [The clones of a database that a forced recovery had lost could not push](forced-recovery-loses-whole-database.md)
- [Foreign key actions attached children to another parent](foreign-key-actions-in-sql.md)
- [An undone delete did not undo exactly its foreign key actions](foreign-key-actions-of-undone-deletes.md)
- [`COMMIT` on a forked reader stored its parent's writes](fork-commits-writes-of-parent.md)
- [A forked child released its parent's lock](forked-child-releases-lock.md)
- [The marks of former keys did not tell which keys had changed rows](former-key-marks.md)
- [A frozen database accepted upgrades and retirements](frozen-upgrade.md)
- [A node on a completely full disk freed no garbage](full-node-cannot-collect.md)
- [`gc` failed after a successful repair](gc-fails-after-repair.md)
- [Four generated histories differed from their oracle](generated-histories.md)
- [A graft caused conflicts after the recovery was complete](graft-causes-false-conflict.md)
- [The guard missed references that had passed to another parent](guard-misses-passed-references.md)
- [Timed-out handshakes kept their sockets during an overload](handshake-backlog-has-no-bound.md)
- [A copy with hard links wrote to the original's state](hard-linked-copy.md)
- [Pushes that one switch held made the leader refuse every database](held-pushes-refuse-other-databases.md)
- [Scripts and large pushes that a switch held took all pending slots](held-scripts-and-large-pushes-take-all-slots.md)
- [A choice undid a delete that no conflict had named](hidden-delete-is-undone.md)
- [The hint of `sql --sync` left its commit unpushed after a lost claim](hint-of-lost-claim-leaves-commit-unpushed.md)
- [Row history showed a reverted insert as an update](history-after-bulk-write.md)
- [After a change of upstream, older history was asked of the wrong branch](history-read-from-wrong-branch.md)
- [A value that was read from `anabranch_history` lost an update](history-read-is-not-recorded.md)
- [The history of a row showed a value that the row never had](history-shows-inverted-write.md)
- [The host fault run shared ports with `fleet`](host-fault-run-shares-ports-with-fleet.md)
- [A voter whose disk hung kept a rebooted voter out](hung-disk-blocks-rebooted-voter.md)
- [Identical rows lost a late insert, or survived a revert](identical-rows-lose-writes.md)
- [A late identical row stalled its sync across a rekey and a move](identical-rows-through-two-migrations.md)
- [An idle clone made its store keep every later version](idle-clone-keeps-retired-versions.md)
- [`ILIKE` depended on the Unicode version of the compiler](ilike-depends-on-compiler.md)
- [An import from a pipe blocked its producer](import-blocks-producer.md)
- [A CSV import skipped a record of NULLs](import-dropped-record-of-nulls.md)
- [An import dropped a table that was named like the storage of an index](import-drops-table-named-like-index-storage.md)
- [An import stored equal content twice under `ON DUPLICATE FAIL`](import-duplicates-content.md)
- [An SQLite import truncated nanoseconds without a notice](import-truncated-nanoseconds.md)
- [An imported row took the identity of a deleted row](imported-row-inherits-origin.md)
- [A parameter from a subquery was sorted as text among numbers](indirect-parameter-sorts-as-text.md)
- [A parameter in `coalesce` or a subquery had another type than a direct one](indirect-parameter-types.md)
- [One conflict discarded the key changes of unconnected tables](inexact-operation-spans-tables.md)
- [Two appends to a ledger became one](insert-from-own-table-fuses.md)
- [An insert joins an equal row that another log had not had](insert-joins-equal-row.md)
- [An underflow was stored as the smallest integer](integer-underflow.md)
- [Two transactions committed a mixture of their assignments](interleaved-transactions.md)
- [A migration left an orphan behind a JSON foreign key](json-foreign-key-leaves-orphan.md)
- [A JSON key depended on the spelling of a column's definition](json-key-depends-on-spelling-of-definition.md)
- [Equal chain hashes gave different rows](json-key-depends-on-spelling.md)
- [A child passed to an identical row after its parent had moved](keep-child-after-push.md)
- [An insert conflicts with a late insert and delete of an identical row](keep-insert-conflicts-with-late-deleted-insert.md)
- [An insert of `resolve --sql` fused with an identical row](keep-insert-of-resolution-fuses.md)
- [Two reinserts of an identical row became one across a migration](keep-reinserts-fuse-across-migration.md)
- [Two reinserts of an identical row become one if each has a child](keep-reinserts-with-children-fuse.md)
- [The parent of a kept branch's tip had each replayed commit twice](kept-branch-doubles-replayed-commits.md)
- [Two appends became one if a separate query had computed their key](key-from-query-fuses.md)
- [A key that passed to a row with equal cells often had no write](key-passes-to-equal-row.md)
- [A key update hid a change that reached its row from underneath](key-update-hides-older-change.md)
- [A key update in `resolve --sql` merged as plain writes](key-update-in-sql-resolution.md)
- [An update of a primary key merged as unrelated writes to two keys](key-update-merges-by-key.md)
- [A late key update was missed for a row that a migration copies without lineage](key-update-of-untraced-source.md)
- [A key update and the other cells of its row lost together](key-update-takes-other-cells.md)
- [Key updates inside a bulk write merged as plain writes](key-updates-in-bulk-write.md)
- [The check of a parent without a primary key compared unrelated rows](keyless-parent-check-reads-unrelated-deletes.md)
- [A child passes to another row without a primary key after a retraction](keyless-parent-is-replaced-after-retraction.md)
- [A child passes to another row of a table without a primary key](keyless-parent-is-replaced.md)
- [A migration's join had no limit on a node](large-join-has-no-limit.md)
- [One large migration prevented every new lazy clone](large-migration-prevented-lazy-clones.md)
- [One large row blocked a queue on the remote](large-row-blocked-remote-queue.md)
- [A long offline backlog evaluated every write since the switch](late-backlog-reads-all-writes.md)
- [Each batch of late commits ran a migration again](late-batches-repeat-recomputation.md)
- [A late commit evaluated a step once for each of its rows](late-commit-evaluates-step-for-each-row.md)
- [A late commit lost a value in a migration that kept its row](late-commit-loses-value.md)
- [A late commit gave a key to another row](late-commit-redirects-key.md)
- [A late commit renumbered a row that a migration inserts](late-commit-renumbers-seeded-row.md)
- [A recovery pushed late commits before their lost migration](late-commits-precede-lost-migration.md)
- [A late delete cannot win against a reinsert across a REKEY](late-delete-cannot-win-against-reinsert.md)
- [A late delete did not conflict with a newer insert across a REKEY](late-delete-misses-insert-after-rekey.md)
- [A late push read the history of other clones' hot rows](late-push-rereads-hot-rows.md)
- [A late push ran the migration's query once for each row](late-push-runs-query-for-each-row.md)
- [Waiting late pushes could take every slot of the node](late-pushes-fill-shared-slots.md)
- [Late rows rewrote the base and the lineage on every host](late-rows-rewrite-base-and-lineage.md)
- [One idle clone made its store rewrite all older versions](late-rows-rewrite-older-versions.md)
- [A late write to one of many identical rows stalled all databases](late-write-to-identical-rows.md)
- [Any later commit made a claim in doubt stale](later-commit-makes-claim-stale.md)
- [The delete of a later row removed the row that returned to its key](later-delete-removes-restored-row.md)
- [A bulk write kept a lazy clone at a retired version](lazy-bulk-write-blocked-migration.md)
- [A lazy clone could not merge a deleted remote branch](lazy-clone-lost-log-of-deleted-branch.md)
- [A lazy clone named only 16 of its roots](lazy-clone-named-only-sixteen-roots.md)
- [A local statement of a lazy clone read its stale rows of a retired version](lazy-local-statement-read-retired-rows.md)
- [A lazy clone filled a local table without its own unpushed work](lazy-local-table-lacked-own-work.md)
- [The leader discarded every error of its resolution](leader-hides-resolution-errors.md)
- [A leader that only the nodes could reach stopped all pushes](leader-unreachable-for-clients.md)
- [A leader with a full or hung disk kept leading](leader-with-bad-disk.md)
- [The library stored another value than its parameter](library-parameters.md)
- [A quoted number or time was compared as text](literal-compared-by-spelling.md)
- [A local delete conflicted with the backfill of a second branch](local-delete-conflicts-with-backfill.md)
- [Local rows vanished with a switch or a deleted branch](local-rows-lost-with-branches.md)
- [A branch computed an irreproducible migration from a local source](local-source-recomputes-irreproducible-migration.md)
- [The switch to a migration that fills a local table held the pushes of its branch](local-step-holds-pushes.md)
- [A local table read as empty at a revision](local-table-of-revision.md)
- [A parent in the log was not accepted as a revision](log-parent-is-no-revision.md)
- [The messages around a single write kept or missed the lock](lone-write-messages.md)
- [A commit with a very long message could not be pushed](long-commit-message.md)
- [An index entry over the size limit blocked a clone](long-index-entry-blocks-clone.md)
- [Slow merges of other databases stopped a branch](long-merges-hold-branch.md)
- [A late write to a lookup table replaced the winner of a deduplication](lookup-selects-another-winner.md)
- [A losing cascade stood if the winner had deleted the same child](losing-cascade-outlives-revert.md)
- [A losing key update took the children of its row's UNIQUE value with it](losing-key-update-discards-child.md)
- [A cancel request between two statements was lost](lost-cancel.md)
- [`migrate abort` refused a migration that a restore had lost](lost-migration-cannot-be-aborted.md)
- [A node never recovered from one failed sync](lost-puts-stop-node.md)
- [A repeated sync did not list the rows that `COLLAPSE` dropped](lost-reply-hides-collapsed-row.md)
- [The loss of the segment with the last entry was not reported as damage](lost-segment-with-last-entry.md)
- [The manual omitted files that adding a node needs](manual-omits-files-for-new-node.md)
- [Failed syncs of 0.1.0 kept a clone from being converted](marks-of-released-clone-block-conversion.md)
- [A merge after a reset brought a claim without its local writes](merge-after-reset-applies-part-of-claim.md)
- [A pull and a branch merge held all of their commits in memory](merge-holds-all-commits.md)
- [`merge before-recovery` succeeded without the lost rows](merge-of-recovery-branch.md)
- [`merge origin/main` blamed a late key change for an accepted update](merge-of-remote-blames-late-key-change.md)
- [Merge rules gave a reference a parent that nobody had written](merge-rule-gives-reference-third-parent.md)
- [A branch of the remote stayed at a retired version](merged-branch-outlives-retirement.md)
- [`migrate` continued on the branch to which another process had switched](migrate-continues-on-other-branch.md)
- [A migrated copy's update lost silently under a merge rule](migrated-copy-loses-update-under-merge-rule.md)
- [A migration's ON UPDATE CASCADE moved a row twice](migration-cascade-applies-twice.md)
- [A `migration` conflict retracted all of the losing side's writes to its row](migration-conflict-retracts-row.md)
- [A migration's DELETE ignored ON DELETE RESTRICT](migration-ignores-restrict.md)
- [A migration's insert took an edited row for its duplicate](migration-insert-meets-edited-row.md)
- [A migration ran the Down section of a goose file](migration-runs-down-section.md)
- [A pull took the rows of another database with the same ID](mirror-of-other-database.md)
- [A collection freed a mirror that was being read offline](mirror-that-was-read-offline.md)
- [A store kept the mirror of every branch that it had ever pulled](mirrors-of-deleted-branches.md)
- [A late move conflicts with a copy that keeps its key](move-conflicts-with-unmoved-copy.md)
- [A moved row gained the counter of the insert that it defeated](moved-row-gains-counter.md)
- [`serve` loses commits after only `segments` was moved](moved-segments-directory.md)
- [`serve` confirmed commits that it wrote to a deleted store](moved-store-loses-commits.md)
- [A subquery for the greatest key did not make later inserts computed](nested-query-escapes-numbering.md)
- [A new clone lacked the rows of local statements](new-clone-lacks-local-rows.md)
- [A new clone skipped the local statements of migrations](new-clone-skips-local-statements.md)
- [A new leader accepted a push that broke the staged migration](new-leader-skips-staged-check.md)
- [One choice restores a parent but leaves its reference NULL](null-before-return-of-parent.md)
- [The record of a query for the greatest key could be missing](numbering-record-was-missing.md)
- [A branch kept its own result of a migration after merging main](offline-branch-keeps-other-migration-result.md)
- [Offline, `origin/main` lacked the clone's own acknowledged push](offline-remote-revision-is-stale.md)
- [A local table read as empty on a branch of an older version](older-branch-lacks-local-rows.md)
- [One migration file had two chain hashes across the upgrade from 0.2.0](one-migration-file-has-two-hashes.md)
- [A cell that had won at an older version could not lose at a newer one](opposite-choices-at-two-versions.md)
- [`ours` against an opposite resolution restores a parent without its child](opposite-resolutions-of-cascade.md)
- [Opposite resolutions discarded the writes of both sides](opposite-resolutions.md)
- [A commit did not tell which row a key update had moved](origin-of-moved-row.md)
- [One connection's sync consumed the outcome of another's request](other-connection-consumes-outcome.md)
- [`--on-conflict ours` stopped at the second update of a deleted and rekeyed row](ours-delete-stops-after-rekey.md)
- [`ours` deleted their new row after an uncommitted move from a converted key](ours-deletes-insert-after-uncommitted-move-of-converted-key.md)
- [`ours` deleted their new row under a key that our row left after a conversion](ours-deletes-insert-at-converted-key.md)
- [`ours` deletes another clone's row under a key that our row had left](ours-deletes-insert-at-vacated-key.md)
- [`ours` discarded some cells of a key update](ours-drops-cells-of-key-update.md)
- [`ours` discarded a new child that a foreign key action would have kept](ours-drops-child-with-action.md)
- [`ours` is refused although our row had returned to its converted key](ours-is-refused-after-return-to-converted-key.md)
- [`--ours` was refused for a delete after an undeliverable update](ours-refused-for-delete-after-undeliverable-update.md)
- [`ours` is refused for a winning `ON UPDATE CASCADE`](ours-refused-for-repeated-cascade.md)
- [`ours` cannot delete a row whose grandchild a resolution has restored](ours-refused-for-restored-grandchild.md)
- [`--on-conflict ours` stopped at a cell of a backfilled column](ours-stops-at-backfilled-cell.md)
- [A lazy clone that had missed a commit filled a local table without its own work](outdated-lazy-clone-lacked-own-work.md)
- [A cascade along two foreign keys into a primary key was refused](overlapping-cascade-refused.md)
- [A migration file of 1 GiB was read before it was refused](oversized-migration-is-read.md)
- [Parameters lost their declared type](parameters-lose-their-declared-type.md)
- [The shell committed half of a transaction](parse-error-in-transaction.md)
- [A count or a partial copy hid the loss of a row](partial-copy-hides-lost-row.md)
- [Pasted statements became a commit message](pasted-dot-command.md)
- [A paused `migrate --prepare` held the switch for 30 minutes](paused-prepare-holds-switch.md)
- [A node of another release counted as absent](peer-of-other-release-seems-absent.md)
- [A piped import needed write access beside the clone's files](piped-import-needs-writable-directory.md)
- [psycopg lost the SQLSTATE of a pipeline's commit](pipeline-lost-sqlstate-of-commit.md)
- [A pipeline released the lock of `FOR UPDATE` after a second](pipeline-releases-row-lock.md)
- [Contention broke psycopg's `executemany`](pipeline-serialization.md)
- [`sync --migrate --on-conflict theirs` failed on an uncommitted row](policy-skips-failing-uncommitted-row.md)
- [A pool's reset kept the branch of the previous user](pool-reset-keeps-other-branch.md)
- [asyncpg's pools could not take a connection back](pool-reset.md)
- [A query with a row limit recorded no reads](portal-reads.md)
- [`jsonb`, `LIKE` and some casts silently differed from PostgreSQL](postgresql-syntax-differs.md)
- [A stored run skipped the check of a type change](prepared-run-skips-conversion-check.md)
- [A clone or a backup took over another clone's private store](private-store-is-taken-over.md)
- [A promoted replica did not know that a voter had changed hosts](promoted-replica-misses-incarnation.md)
- [`ours` could not delete a row whose children a migration had rekeyed](provisional-delete-leaves-rekeyed-children.md)
- [Opposite resolutions in a clone and its copy lose both writes](pull-of-copy-settles-inherited-commits.md)
- [A pull tied a later assignment to a losing delete](pull-ties-assignment-to-set-null.md)
- [A pull dropped the pins of an uncommitted bulk change](pull-unpins-uncommitted-bulk-change.md)
- [Pulls at the limit of a tail all compacted it](pulls-compact-together.md)
- [`push` reported success for a refused commit after a claim in doubt](push-hides-refusal-after-claim.md)
- [A stopped sync outlived the push of its commits](push-keeps-stopped-merge.md)
- [A push left a clone with only the local rows of a claim](push-settles-part-of-claim.md)
- [`close()` in Python kept the clone's lock](python-close-kept-lock.md)
- [Python stored a `date` in a `TEXT` column with a time](python-date-stored-with-time.md)
- [`SELECT ... FOR UPDATE` in Python excluded no writer](python-for-update-takes-no-lock.md)
- [A repeated `commit()` in Python confirmed a lost transaction](python-repeated-commit.md)
- [The shape of a query hid the source of a copy](query-shape-hides-untraced-copy.md)
- [A sync that had waited in the leader's queue failed at a failover](queued-sync-fails-at-failover.md)
- [A CSV import took a line of a quoted field for the header](quoted-line-becomes-header.md)
- [A `RANGE` frame ignored its offset over times](range-frame-over-times.md)
- [A newer write passed to another row of a ranked copy](ranked-copy-passes-to-other-row.md)
- [A read of a dropped column broke later writes](read-of-dropped-column.md)
- [Reads were lost when a row was replaced or changed its key](reads-of-moved-rows.md)
- [A record whose sync had failed counted as durable after a kill](record-trusted-after-failed-sync.md)
- [The recorded path of a shared store could be unusable](recorded-store-path.md)
- [After a restore and an upgrade, two hints named each other](recover-and-migrate-cycle.md)
- [A branch that was recovered after a graft lost its inherited rows](recovered-branch-behind-graft.md)
- [A recovered branch asked for an upgrade, or lacked inherited rows](recovered-branch-needs-upgrade.md)
- [A recovered branch published every migration again](recovered-branch-republishes-migrations.md)
- [`push --recover` created a branch at the wrong entry, or not at all](recovered-branch-start.md)
- [A recovered late commit dropped a row without a conflict](recovered-late-commit-drops-row.md)
- [A recovered maximum hid a later write](recovered-maximum.md)
- [A recovered migration changed acknowledged rows silently](recovered-migration-changes-rows.md)
- [A recovery across a migration counted a counter's initial value twice](recovery-counts-insert-twice.md)
- [`cluster recover` during a failover discarded acknowledged pushes](recovery-during-failover.md)
- [A recovery in three parts lost the child of a moved parent](recovery-in-three-parts-loses-child.md)
- [A recovery in three parts gave wrong values](recovery-in-three-parts.md)
- [A key update that was recovered last left its former key](recovery-keeps-former-key-below-migration.md)
- [A recovery took a copied commit for evidence of the same branch](recovery-merges-branch-of-deleted-source.md)
- [A recovery merged a branch with a deleted one of the same name](recovery-merges-deleted-branch.md)
- [A recovery misidentified a branch](recovery-misidentifies-branch.md)
- [`cluster recover` on a diverged node took over a healthy cluster](recovery-on-diverged-node.md)
- [A recovery out of order undid a key change or a delete](recovery-out-of-order.md)
- [`ours` was refused for a lost child of a parent with a new key](recovery-refuses-child-of-updated-key.md)
- [A recent clone could not deliver commits that depend on lost rows](recovery-refuses-ours.md)
- [A recovery across a migration restored a deleted child](recovery-restores-deleted-child.md)
- [A recovery in two parts brought back deleted rows and values](recovery-resurrects-deleted-rows.md)
- [A recovery retracted a key update for the sake of a later child](recovery-retracts-key-update-for-child.md)
- [`push --recover` overwrote a newer write when a clock was behind](recovery-trusts-clocks.md)
- [`cluster recover` hung on a survivor that had lost a file](recovery-waits-for-lost-chunks.md)
- [A recovery overwrote a renumbered row for the sake of a child](recovery-with-newer-child-overwrites-row.md)
- [`push --recover` failed forever after a bulk commit, or without a log](recovery-without-bulk-trees.md)
- [Clones could not reproduce a migration with a recursive subquery](recursion-limit-depends-on-batch.md)
- [A recursive migration ran for ever on a cycle, or filled the disk](recursion-on-a-cycle.md)
- [A child referred to whichever row had its key in the end](reference-to-reused-key.md)
- [Two inserts became one row if one was edited and had a child](referenced-rows-fuse.md)
- [`--on-conflict` could not resolve a conflict on an aggregate](refusal-without-rows.md)
- [A push that was refused for its author created its branch](refused-author-created-branch.md)
- [A refused `resolve --ours` kept its discards, and the next choice deleted unrelated rows](refused-choice-keeps-discards.md)
- [A command under `nice` panicked after its push](refused-daemon-start-panics.md)
- [A retirement overlooked work that a frozen database had refused](refused-push-is-not-recorded.md)
- [A rehearsal filled the disk](rehearsal-fills-disk.md)
- [A rehearsal skipped the steps of local tables](rehearsal-skips-local-steps.md)
- [Another clone's child stays with a key that one commit deletes and inserts](reinsert-within-one-commit.md)
- [A row under a reused key retracted an update of the deleted row](reinserted-row-retracts-update.md)
- [One node's certificate, or an old leader hint, failed the whole call](rejected-connection-ends-failover.md)
- [An update passed to another row behind a copy and a `REKEY`](rekeyed-copy-passes-write-to-other-row.md)
- [A relative path selected the wrong clone](relative-path-selects-other-clone.md)
- [A converted clone took a second remote as its default](release-upgrade-changes-default-remote.md)
- [The branch that an abort of 0.1.0 kept applied a commit twice](released-abort-branch-repeats-commit.md)
- [Two inserts of release 0.1.0 fused although it had never merged them](released-keep-inserts-fuse.md)
- [A pipeline read two snapshots with `commit_mode = remote`](remote-mode-read-two-snapshots.md)
- [With `commit_mode = remote`, a message or a pipeline was no transaction](remote-mode-request-is-not-atomic.md)
- [A write on the remote left the old value in the clone](remote-write-left-old-value.md)
- [A remote write of no rows left its connection with stale rows](remote-write-of-no-rows-left-stale-row.md)
- [`remove-node` removed a voter that the quorum needed](removal-of-needed-voter.md)
- [`remove-node` reported the removal of an address that was no member](removal-of-unknown-node.md)
- [`ours` dropped a new child after its parent was reloaded and renamed](rename-after-reload-drops-child.md)
- [`ours` dropped a new child after a rename beside thousands of replacements](rename-beside-replacements-drops-child.md)
- [A rename hid a rewrite from the merge of renumbered work](rename-hides-rewrite-from-renumbered-merge.md)
- [The merge of renumbered work gave a child another parent](renumbered-merge-changes-parent.md)
- [The merge of renumbered work deleted an updated row](renumbered-merge-deletes-updated-row.md)
- [Commits on a renumbered migration could not be merged](renumbered-migration-strands-commits.md)
- [Renumbered work applied twice](renumbered-work-applies-twice.md)
- [A transaction reported a missing chunk after a `chmod` of its clone](reopened-store-fails-transaction.md)
- [One child of a reordered parent took quadratic time and memory on the node](reordered-parent-exhausts-memory.md)
- [A repair by root left a store that the clone's owner could not use](repair-by-root-locks-out-owner.md)
- [A repair could not read the clone's own commits](repair-loses-own-work.md)
- [A NULL that had won a conflict outlived its delete](repeated-action.md)
- [A rebooted voter that accepted no connections deposed every leader](repeated-fence.md)
- [A repeated migration conflicts with a local edit from before its abort](repeated-migration-conflicts-with-local-edit.md)
- [An abort and a repeated migration doubled a local write](repeated-migration-doubles-local-write.md)
- [Repeated `ours` kept amending the writes from before a migration](repeated-ours-amends-older-version.md)
- [Repeated `--on-conflict ours` on one cell got slower without a bound](repeated-ours-grows.md)
- [Repeated `ours` kept a column that a migration had derived from the loser's write](repeated-ours-keeps-derived-column.md)
- [The check for repeated commits refused correct logs and missed two cases](repetition-check-too-strict-and-too-lax.md)
- [A replaced column hid that a different row had a parent's key](replaced-column-hides-reinserted-parent.md)
- [`reset` was refused until a sync had pushed the unwanted commit](reset-after-accepted-claim.md)
- [A reset connection of `serve` made an agent skip a lost write](reset-repeated-read-result.md)
- [`reset --hard HEAD~1` did not undo a merge](reset-through-merge-commit.md)
- [A resolution addressed a row that was separated because of it](resolution-addresses-its-own-separation.md)
- [A plain conflict with a late commit made a clone download an older version](resolution-downloads-older-version.md)
- [A choice undid key updates, inserts and deletes that no conflict had named](resolution-undoes-unnamed-writes.md)
- [`resolve` decided conflicts that another conflict had hidden](resolve-decides-hidden-conflicts.md)
- [`resolve` decided conflicts that it had not listed](resolve-decides-unlisted-conflicts.md)
- [A restart after a retirement kept the retired versions](restart-loses-collection-request.md)
- [A store kept the result of a cancelled upgrade after its daemon had restarted](restarted-daemon-keeps-cancelled-build.md)
- [The write after a restore during a collection removed live rows](restore-during-collection-loses-rows.md)
- [A restored sibling history passes for a descendant of the collected state](restore-of-sibling-without-tag.md)
- [A restored cascade replaced a later assignment](restored-cascade-replaces-assignment.md)
- [Across a rekey, a restored child brought back a deleted parent](restored-child-across-rekey.md)
- [A restored reference brought back a parent that no conflict named](restored-child-restores-deleted-parent.md)
- [A restored key update took the new child of the row that had its key](restored-key-update-takes-new-child.md)
- [A row won against its delete, but lacked writes that the winner had](restored-row-lacks-children.md)
- [A row that a choice restored moved past a newer delete](restored-row-moves-past-newer-delete.md)
- [A resolution gave a child to another row](restored-swap-takes-child.md)
- [A resumed `watch` listed a commit that its clone had](resumed-watch-repeats-own-commit.md)
- [Neither side could win against a retired cascade](retired-cascade-refuses-both-sides.md)
- [A lazy clone of a retired version could not pass a migration that fills a local table](retired-lazy-clone-could-not-fill-local-table.md)
- [Neither side could win a merge with the child of an undeliverable row](retired-parent-blocks-branch-merge.md)
- [A retirement ignored the clones that held lost commits](retirement-after-restore.md)
- [A retirement let a composite reference lead to a third parent](retirement-gives-third-parent.md)
- [A retirement changed how a live write merged](retirement-hides-concurrent-write.md)
- [After a retirement, a reference passed to a row that was rekeyed through its parent](retirement-hides-rekey-through-parent.md)
- [Retiring two versions hid the replaced source of a rekeyed copy](retirement-hides-source-of-rekeyed-copy.md)
- [A retirement ignored a commit that only a second remote had](retirement-ignores-commit-of-second-remote.md)
- [A retirement ignored a late commit that a restore had lost](retirement-ignores-lost-late-commit.md)
- [An unforced retirement overlooked the resolution of a pull](retirement-overlooks-resolution-of-pull.md)
- [A forced retirement delivered a write without its revert](retirement-restores-reverted-write.md)
- [A write that was reverted twice returned after a retirement](retirement-restores-twice-reverted-write.md)
- [A retirement during a sync made the policy's resolution undeliverable work](retirement-stranded-resolution-of-policy.md)
- [A directly deleted child returned with its parent after a retirement](retraction-of-repeated-cascade-restores-deleted-child.md)
- [A script ran again when its command retried it after a restore](retried-script-runs-twice-after-restore.md)
- [An error advised to repeat statements that had taken effect](retry-after-partial-effect.md)
- [`RETURNING` reads `'now'` in a common table again](returning-reads-clock-again.md)
- [`RETURNING` computed a random common table again](returning-recomputes-common-table.md)
- [A reused UNIQUE value redirected a concurrent child](reused-unique-value-redirected-child.md)
- [After `ours`, a child referred to the row that reused its UNIQUE value](reused-value-after-ours.md)
- [A revert restored a reference to another row, or left values that a key update had copied](revert-after-key-update.md)
- [The revert of an edit is lost after a concurrent separation](revert-after-separation.md)
- [The revert of a change that had won a pull restored an older value](revert-after-uncommitted-choice.md)
- [A hint of `revert` fails on a branch that was never pushed](revert-hint-on-unpushed-branch.md)
- [A revert restored a parent without the children that a resolution had detached](revert-lacks-child-of-resolution.md)
- [`revert` decided by rows, and not by the status of writes](revert-of-hidden-writes.md)
- [A write returned although it had been reverted](revert-of-losing-write.md)
- [The revert of a merge commit succeeded without an effect](revert-of-merge-commit.md)
- [The revert of a key update brought back a deleted row](revert-of-renumbering-restores-deleted-row.md)
- [A revert removed the equal content that another clone had inserted](revert-removes-equal-content.md)
- [A revert brought back a write that had been reverted](revert-restores-reverted-loser.md)
- [A revert skipped a `KEEP` row that had moved twice](revert-skips-row-that-moved-twice.md)
- [A revert of eight kept updates showed a value from before the dispute](revert-skips-unrestored-update.md)
- [A merge lost an identical row whose move release 0.2.0 had reverted](reverted-move-of-earlier-release-loses-row.md)
- [Reverts succeeded without effect, or redirected a child](reverts-with-wrong-results.md)
- [A revision before a separating commit had one row for two inserts](revision-before-separation-fuses-rows.md)
- [A new clone could not read a revision behind a late bulk commit](revision-behind-late-bulk-commit.md)
- [A migration that rewrote a UNIQUE value hid its reuse](rewritten-value-hides-reuse.md)
- [A rollback to a savepoint hid a key from a counter](rollback-drops-pending-key-mark.md)
- [Root left files in a user's clone that the user could not read](root-creates-files-in-clone.md)
- [A long history of one row blocked a small commit](row-history-blocks-commit.md)
- [A query with a row limit returned a row of a later snapshot](row-limit-skips-isolation-check.md)
- [A row of megabytes blocked a queue on the remote](row-size-counts-against-script.md)
- [A new clone trusted a store that `rsync` had restored over newer files](rsync-restore-blocks-new-clone.md)
- [The leader's run at a switch ignored cancellation and free space](run-at-switch-has-no-bounds.md)
- [The runner of the regression scripts sent SIGTERM to an unrelated process](script-runner-signals-reused-process-id.md)
- [A script ran again on a branch that `push --recover` had created](script-runs-twice-on-recovered-branch.md)
- [A script's savepoint outlived COMMIT](script-savepoint-outlives-commit.md)
- [`sql --commit --sync` could sync another branch](script-syncs-other-branch.md)
- [A script ignored `READ ONLY`, and counted rows that it rolled back](script-transactions.md)
- [A script wrote to the branch that another process had switched to](script-writes-to-other-branch.md)
- [Two scripts were within 2% of their limits, and failed CI by chance](scripts-near-their-limits.md)
- [A scrub kept the state at its start](scrub-keeps-old-state.md)
- [`ours` discarded an unrelated insert when a retired write caused the conflict](search-blames-unrelated-insert.md)
- [A second BEGIN in a script kept the writes before it](second-begin-moves-rollback-point.md)
- [The second clone with a short log dropped the rows that were still lost](second-recovering-clone.md)
- [A second resolution against a retired delete discarded the first one's writes](second-restoration-after-retirement.md)
- [A backup had the tag of the running collection](second-restore-has-same-tag.md)
- [A second forced retirement dropped a commit without naming it](second-retirement-drops-commit.md)
- [A second `resolve --sql` stored a wrong counter](second-sql-resolution-miscounts-counter.md)
- [A copy passed to another row if no window function selected it](selected-copy-passes-to-other-row.md)
- [A row that only ranked the copied row counted as its source](selecting-row-counts-as-source.md)
- [A second separation of identical inserts undid a revert](separation-undoes-revert.md)
- [A losing delete undid an assignment beside its SET DEFAULT action](set-default-undoes-assignment.md)
- [A resolution lost a child that `ON DELETE SET NULL` would have kept](set-null-in-resolutions.md)
- [A settled claim reported its applied local writes as missing](settled-claim-applies-local-writes-twice.md)
- [A settlement hid from a clone that the remote had lost its commits](settlement-hides-lost-entry.md)
- [A copy of a node overwrote the node's configured witness](shared-configured-witness.md)
- [A copy of a node overwrote the node's witness](shared-default-witness.md)
- [The shell's connection did not follow `.switch` and `.sync --migrate`](shell-connection-stays-behind.md)
- [`show` did not print the rows of a commit after a retirement](show-after-retirement.md)
- [`show origin/main` failed before a pull](show-of-remote-branch.md)
- [The ID from `show HEAD` named only its author's state](shown-id-names-authors-state.md)
- [A node that always answers after 400 ms is never reached](slow-node-is-never-reached.md)
- [A sole voter lost the segments that were deleted while it ran](sole-voter-loses-deleted-segments.md)
- [An action of one foreign key exempted a child's other reference](sql-action-hides-other-reference.md)
- [`resolve --sql` assigned a wrong count after a migration that scales it](sql-assignment-after-scaling.md)
- [An assignment in `resolve --sql` lost to a newer write of a copied cell](sql-assignment-loses-behind-copied-cell.md)
- [A value that `resolve --sql` assigned lost to a write of a newer version](sql-assignment-loses-to-newer-version.md)
- [`resolve --sql` could not confirm a delete under an undone key](sql-cannot-resolve-delete-of-undone-key.md)
- [`resolve --sql` cascaded through a reference that was in conflict](sql-cascades-through-conflict.md)
- [`sql` failed if a migration ended at its start](sql-command-races-migration.md)
- [`resolve --sql` deleted the other row's child after updating its key](sql-delete-of-duplicate-takes-rekeyed-child.md)
- [`resolve --sql` could not resolve two updates of one key](sql-delete-of-updated-key.md)
- [A row that `resolve --sql` inserts against a delete lacks its children](sql-insert-of-deleted-row-drops-children.md)
- [A key update in `resolve --sql` kept a reference that nobody wrote](sql-key-update-keeps-mixed-reference.md)
- [`sql` did not print the outcomes of its push](sql-omits-report-of-its-sync.md)
- [`resolve --sql` passed a child to another parent](sql-passes-child-to-other-row.md)
- [A resolving update of both keys takes another row's child](sql-rekey-of-duplicate-takes-child.md)
- [A losing `REPLACE` of `resolve --sql` left its children deleted](sql-replace-keeps-children-deleted.md)
- [`resolve --sql` cascaded to the children of another row with the same value](sql-resolution-cascades-to-duplicate.md)
- [`resolve --sql` wrote cells that it did not assign, and ignored local tables](sql-resolution-scope.md)
- [Two SQL resolutions of one conflict both changed a counter](sql-resolutions-count-twice.md)
- [`resolve --sql` wrote another row than it was shown](sql-writes-other-row.md)
- [An empty `integer unsigned` column became TEXT](sqlite-import-ignores-affinity.md)
- [An SQLite import kept a default that failed every insert](sqlite-import-keeps-failing-default.md)
- [`import --sqlite` left out a table and valid views](sqlite-import-objects.md)
- [`import --sqlite` changed data without a notice](sqlite-import-omissions.md)
- [An SQLite import stored a column's name in its cells](sqlite-import-stores-column-name.md)
- [SQL within the limits overflowed the stack or took gigabytes](sqlite-stack.md)
- [A staged aggregate refused a script of one row](staged-aggregate-refuses-script.md)
- [One branch that the remote could not serve blocked the repair of all](stale-branch-blocks-repair.md)
- [Migrating a stale branch rolled back local rows](stale-branch-rolls-back-local-rows.md)
- [A parent's REKEY left the content keys of its children stale](stale-content-keys.md)
- [A statement above 32 MiB searched a stale index](stale-index-in-large-statement.md)
- [A follower that could apply nothing was listed as serving](stalled-node-reports-serving.md)
- [A startup option was cut at an escaped space](startup-option-is-cut.md)
- [Stashed changes conflicted although later edits had removed the cause](stashed-changes-merge-alone.md)
- [A migration failed on an uncommitted row that was already deleted](stashed-row-blocks-migration.md)
- [A migration kept a SQLite connection for each statement](statement-count-exhausts-memory.md)
- [A resolving statement restores a child under another parent](statement-restores-child-under-other-parent.md)
- [A stopped sync left a clone with only the local rows of a claim](stopped-sync-applies-part-of-claim.md)
- [A store deletes a user's files in `pins`](store-deletes-files-in-pins.md)
- [A store deleted a user's file in its directory](store-deletes-unrelated-files.md)
- [`backup`, `clone --store` and `gc` destroyed another kind of store](store-of-another-kind.md)
- [A sum overflowed in some clones only](sum-overflow-depends-on-plan.md)
- [A script ran twice in a database that was suspended during a forced recovery](suspended-database-misses-resumption.md)
- [The remote published a migration on rows that its author's clone would reject](switch-accepts-rejected-rows.md)
- [A switch took the same commit for another one](switch-compares-objects.md)
- [A switch during the bulk work of `migrate` migrated the other branch](switch-during-bulk-work-migrates-other-branch.md)
- [The hint of `switch origin/main` named a command that is refused](switch-hint-names-refused-branch.md)
- [A switch failed on the rows of the branch that it left](switch-migrates-other-branch.md)
- [A migration recomputed a step under the clone's lock](switch-recomputes-under-lock.md)
- [One connection's switch redirected another's writes](switch-redirects-other-connection.md)
- [A recomputed switch never happened under load](switch-starves-at-push-limit.md)
- [A sync after a partial recovery dropped the only copy of older commits](sync-after-partial-recovery.md)
- [`sync --migrate` hid the loss of a claim](sync-migrate-hides-lost-claim.md)
- [`sync --migrate --on-conflict theirs` could fail for good](sync-migrate-ignores-policy.md)
- [`sync --migrate` did not count the commits between two upgrades](sync-migrate-undercounts-pulled-commits.md)
- [A commit mode left a revert unpushed](sync-mode-left-revert-unpushed.md)
- [A sync missed the write of a client that had just left](sync-overtakes-abandoned-write.md)
- [A sync of an older clone removed its own commit from its rows](sync-removes-own-late-commit.md)
- [Clones and nodes of 7ea545e6 could not sync with this release](sync-reply-breaks-mixed-releases.md)
- [Text was compared with a BLOB, or in a set operation, without conversion](text-beside-typed-values.md)
- [A lossless conversion of text lost digits](text-conversion-loses-digits.md)
- [`theirs` after `ours` duplicated a row whose key was updated](theirs-after-ours-duplicates-row.md)
- [A choice of `theirs` made another clone's next update conflict](theirs-leaves-pushed-update-discarded.md)
- [`theirs` was refused behind a key exchange of release 0.2.0](theirs-refused-behind-released-exchange.md)
- [`theirs` restores the deleted child of our retracted insert](theirs-restores-deleted-child.md)
- [Times and dates as JDBC binds them gave wrong rows](time-parameters.md)
- [A year before the common era was read as one of it](timestamp-era.md)
- [A CSV import took a title of column names for the header](title-of-column-names-becomes-header.md)
- [The handshakes of waiting clients kept a cluster down](tls-handshakes-prolong-outage.md)
- [A child of an open transaction changed its parent](transaction-refers-to-reused-key.md)
- [A trial branch disabled the checks of every later switch](trial-branch-skips-checks.md)
- [After two retirements, a late insert conflicted with every new child](two-retirements-conflict-with-all-children.md)
- [Two reverted deletes leave a child deleted after a retirement](two-reverts-lose-child-after-retirement.md)
- [Two rolled-back disks of five could lose a write](two-rollbacks-of-five-voters.md)
- [Two separations of identical inserts repeated an edited row](two-separations-repeat-edited-row.md)
- [Two staged databases replaced each other's entry index](two-staged-logs-replace-entry-index.md)
- [The shell dropped lines that arrived together](typed-ahead-lines.md)
- [A mirror that was copied before the node's check of a migration blocked every sync](unchecked-mirror-blocks-sync.md)
- [`ours` deletes an insert after an uncommitted move between two key conversions](uncommitted-move-between-conversions.md)
- [The child of a concurrent transaction passed to a row that reused its parent's key](uncommitted-reinsert.md)
- [A late update was discarded as an obsolete conflict](uncopied-update-in-obsolete-conflict.md)
- [A write reached the equal copy of another source after a forced retirement](undeliverable-commit-selects-equal-copy.md)
- [An undeliverable delete blocked a later reference to its row](undeliverable-delete-blocks-later-reference.md)
- [A completed resolution could not be pushed](undeliverable-resolution.md)
- [A cell that one transaction changed and restored had a conflict](undone-edit-around-cascade-conflicts.md)
- [Undoing or restoring a key update lost, repeated or restored rows](undone-key-update-loses-rows.md)
- [Undoing a move lost updates of the moved row](undone-move-loses-updates.md)
- [Undoing the move of a parent retracted an unrelated update](undone-move-retracts-later-update.md)
- [Undoing a swap of keys changed rows that no conflict named](undone-swap-changes-other-rows.md)
- [Undoing a swap of children undid an unrelated swap of parents](undone-swap-takes-unrelated-swap.md)
- [A write that a script on the remote had undone beat a concurrent update](undone-write-of-script-wins.md)
- [A build that did not fit filled every node's disk](unfinished-build-fills-node-disks.md)
- [A script that ended inside `BEGIN` was applied](unfinished-script.md)
- [The check of references to UNIQUE values stalled pushes and had false conflicts](unique-reference-check.md)
- [A reference by a `UNIQUE` value passed to another copy](unique-reference-passes-to-other-copy.md)
- [A node did not restore deleted segments that its inventory did not list](unlisted-segments-are-not-restored.md)
- [A commit did not tell which deletes a cascade had made](unmarked-cascades.md)
- [A leader that its followers could not connect to blocked bulk pushes](unreachable-leader-blocks-bulk-push.md)
- [An unreadable sector was not repaired](unreadable-sector.md)
- [One migration kept a node from serving any database](unstored-switch.md)
- [Untyped bytes and real numbers were read as other types](untyped-bytes-and-reals.md)
- [An untyped parameter was compared as the wrong type](untyped-parameters.md)
- [An update of an undone reinsert changed the restored row across a REKEY](update-of-undone-reinsert-across-rekey.md)
- [An update reached the row that an undeliverable commit had replaced](update-passes-to-row-that-undeliverable-commit-replaced.md)
- [An upgrade was published on a remote with another history](upgrade-ignores-history.md)
- [An upgraded node missed the reinsert of a parent](upgraded-index-lacks-deletes.md)
- [A key update that was uncommitted during the upgrade from f550863 left two rows](upgraded-key-update-repeats-row.md)
- [An upgraded node rebuilt its index at every start](upgraded-node-rebuilds-index.md)
- [An upload that only the leader had room for stopped all databases](upload-larger-than-followers.md)
- [A claim did not guard the keys that its upsert found absent](upsert-absent-keys.md)
- [Three upsert increments gave 2](upsert-increment-is-lost.md)
- [A UTF-16 file was imported with NUL bytes](utf16-without-byte-order-mark.md)
- [`verify` reported a loss after a power loss during a collection](verify-reports-loss-after-power-loss.md)
- [A settlement or a migration blocked its clone while it waited for the remote](waiting-for-remote-blocks-commits.md)
- [A removed or diverged node answered waiting pulls](waiting-pull-without-barrier.md)
- [A winning delete retracted all identical late inserts](winning-delete-retracts-identical-inserts.md)
- [`--ours` for an insert overwrote the row that had moved to its key](winning-insert-overwrites-moved-row.md)
- [`ours` repeated a winning write where a retraction was needed](winning-write-repeated.md)
- [A winning write to a moved row changed the row that had its old key](winning-write-to-separated-row.md)
- [`serve` cut column names that end in parentheses](wire-column-names.md)
- [`serve` closed the connection after a write whose result it could not buffer](wire-spool-failure.md)
- [A node did not recognize its own witness](witness-depends-on-spelling.md)
- [A voter stayed without a witness after a write error](witness-is-not-restored.md)
- [The witness on a former host hid a rollback](witness-of-former-host.md)
- [A command was forwarded although no worker could reproduce its context](worker-cannot-reproduce-context.md)
- [A write discards the resolutions of an unfinished merge](write-discards-partial-resolution.md)
- [A write to a copy in a table without a primary key made the merge panic](write-to-keyless-copy-panics.md)
- [A child or a delete missed the row that an undeliverable commit had given its key](writes-after-undeliverable-key-change.md)
- [An undone delete restored its row with the wrong cells and children](writes-behind-undone-deletes.md)
- [Writes of earlier releases redirected a concurrent write](writes-of-earlier-releases-redirect-write.md)
- [Updates of and references to two identical late inserts go to one row](writes-to-identical-late-inserts-share-row.md)
- [A clone that had read a wrong tail got no warning](wrong-tail-without-warning.md)
