# An update of a primary key merged as unrelated writes to two keys

## Who found it

The reports on merging (cause A of the known bugs), and for the last script an independent tester of the fixes in SQL, a model.

## How it showed

- `key_shift_merges_update_into_other_row`: after `SET position = position + 1`, a concurrent update changed another row.
- `key_swap_doubles_counters`: two equal exchanges of keys changed `MERGE SUM` cells.
- `theirs_undoes_half_of_key_swap`: a losing exchange left one row twice and lost the other.
- `concurrent_key_updates_duplicate_row`: two clones gave one row different keys, and both rows stayed.
- `winning_delete_keeps_row_with_updated_key`: the row stayed under its new key, and its children went.
- `key_update_in_later_commit_loses_update`: two increments, each followed by the same key update, counted once.

## Cause

A commit stores the net change of each key. The write to the former key was marked, but the merge treated it as an ordinary
delete, which agrees with any other delete, or as an ordinary update, which merges cell by cell. A resolution undid it cell by cell too.

## Fix

The write to a former key has the kind `FormerKey`, and conflicts with every concurrent write to that key at any live version
(`merge/former_keys.rs`). If the commit reuses a key, a resolution undoes all of its key updates in that table, the references
that followed them and the loser's later writes to those rows (`resolution/reused_keys.rs`). A write of a third clone that saw
the reuse conflicts with its retraction. The kind is new, so that released histories, which merged such writes, keep their rows.

## Attempts that failed

- Undoing the loser's later writes only at the version of the key update left an increment on the wrong row when a migration lay
  between the two commits. The scenario test found it by inserting a migration at each step.
- The first version that landed had four faults, which its tester, a model, found within five minutes. One key update in a bulk write
  marked all of its rows, so `ours` retracted 12,000 unrelated updates (`bulk_key_update_retracts_unrelated_updates`). Only retractions
  were expanded to the whole renumbering, not restores (`ours_restores_half_of_reverted_key_swap`, which lost a row, and
  `ours_restores_half_of_retracted_key_shift`). The expansion was not repeated for a second renumbering (`two_key_shifts_duplicate_row`).
  `revert` looked only for a delete of the former key (`revert_after_key_swap_changes_other_row`). All four are fixed.
- Carrying the reads of unpushed commits to the new key was rejected on paper: each key update would scan them all, and on
  local branches an increment in a common ancestor would give a false conflict.
- Letting two equal key updates merge needs the pairs of old and new keys, which a commit does not record. Not tried.

## Cost

Two equal key updates now conflict; either side resolves it. If a commit updates thousands of keys, every updated or
deleted row of the table counts as a former key. Each amended update costs one more scan of its row's writes; this was not measured.
The kind needs protocol 3.

## Tests

`crates/client/tests/client/former_keys.rs`, the oracle of `crates/history/tests`, and the six scripts.
