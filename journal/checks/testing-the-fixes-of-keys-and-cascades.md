# Testing the fixes of keys and cascades

## Question

Do the fixes from `69fd67ac` to `86ec45c4` hold under other inputs, and do they stop ordinary work? They concern computed keys, the division of edits before a cascading delete, reverts,
retirements, `migrate abort` and the merge of renumbered work. Are the models as strict as before?

## Method

A model that had written none of them tried a release build of `86ec45c4` for about 20 minutes, on one node. It ran most cases again with the client from before the fixes. Its priorities are model-labelled.

| Runs | Subject |
|---|---|
| 60 pairs of equal inserts | Forms of queries, counters, savepoints, `gc`, `reset` and imports |
| About 85 written histories | Divided edits with claims, copies, migrations and retirements; reverts of uncommitted winners; `theirs` with failing rows; renumbered work |
| 1,045 random histories in both clients | Edits around a cascading delete, with savepoints, `reset`, reverts, pulls, migrations and copied clones |
| 1,074 random histories | An abort and a renumbered merge, against direct publication |
| 78 and 136 random histories | Commuting writes to synced and to local tables, with aborts |

## Results

| Script | Priority | State |
|---|---|---|
| `sql/key_from_nested_query_loses_insert` | 2, missed by the fix | [Fixed](../bugs/fixed/nested-query-escapes-numbering.md) |
| `merge/rollback_to_savepoint_hides_counter_key` | 2, missed by the fix | [Fixed](../bugs/fixed/rollback-drops-pending-key-mark.md) |
| `migration/deleted_uncommitted_child_blocks_migration` | 2, new | [Fixed](../bugs/fixed/stashed-row-blocks-migration.md) |
| `merge/undone_edit_around_cascade_conflicts` | 3, new | [Fixed](../bugs/fixed/undone-edit-around-cascade-conflicts.md) |
| `merge/difference_of_counts_stops_equal_seeds` | 3, new | [Fixed](../bugs/fixed/difference-of-counts-stops-seeds.md) |
| `sql/key_from_query_before_table_rebuild_loses_insert`, `sql/key_from_query_on_full_disk_loses_insert` | 2, missed by the fix | [Fixed later](../bugs/fixed/numbering-record-was-missing.md) |
| `migration/edits_before_cascade_become_undeliverable` | 3, new | [Open](../bugs/open/stashed-edits-stay-at-retired-version.md) |
| `migration/parent_of_kept_branch_doubles_replayed_increment` | 3, older | [Fixed](../bugs/fixed/kept-branch-doubles-replayed-commits.md) |

The written histories gave all finds but the last. The reverts, `theirs`, the retirement fixes and the renumbered merge gave none. Two aborts succeeded where direct publication conflicts, both with the meant rows.

The division of edits adds two conflicts, which were left as its cost. A child that the delete removes conflicts with another clone's insert of its key. In one random history, a clone deleted a stashed child
while its copy committed that child's `SET NULL`. In 22 others, the division removed a conflict between copies.

These forms still do not mark a later insert: `max(id)` inside DML or its `RETURNING` clause, `ORDER BY -id LIMIT 1`, and a number in a key column other than the last. Neither is an imported row marked.
An `INSERT OR IGNORE` is not marked if `anabranch_commit` separates it from its counter's increment.

It did not try lazy clones, several nodes, faults of the network, or a read-only file system.

## The models

**The token model had become weaker.** It took whatever a revert listed as kept or discarded for that revert's decision, so a revert that changed an unrelated write would have passed by listing it.
`check_inverted_choices` now requires that each such write is the inverse of a choice for the reverted commit's uncommitted changes. Every other listed write fails again, as before. The seeds 0 to 399 and the histories of
fixed bugs pass with that check. The model does not require that the choice is inverted; the tests `revert_of_an_uncommitted_winner_*` do.

**Command seed 1443 and token seed 9608 pass.** Between the two commits, nothing else changed in the models' generators or checks. Seed 1443 had moved to the seeds that must pass. No test ran seed 9608 any more, so
`seed_that_met_a_fixed_bug_passes` now does. Its history also passes the stricter check.
