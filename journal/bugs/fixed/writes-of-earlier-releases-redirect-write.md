# Writes of earlier releases redirected a concurrent write

## Who found it

The model tester of the cluster and the upgrade found the key update. The author of the check of references found the joined inserts, by reading.

## How it showed

- A clone of 0.1.0 committed `UPDATE users SET id = 11 - id` and was upgraded before its push. Another clone's flag for one user then landed on the other.
- Two clones of 0.1.0 or 0.2.0 inserted different rows under one key, and the second one chose `ours`. After the upgrade, a third clone's update or child of the first row passed to the second.

## Cause

Release 0.1.0 stored a swap of keys as updates of the other cells, so the commit does not say that a key changed.
Both releases joined different inserts and resolved each cell by an update, so the losing insert is still in effect.

## Fix

An update of 0.1.0 counts as a key change if at least half of its new cells are values that its commit has removed from other rows. The commit is marked when it is decoded,
and keeps its bytes and its ID. A commit that exchanges two names has the same writes, and so conflicts with a concurrent write to those rows.
Treating every update of 0.1.0 that way was rejected on paper: each pending edit would conflict with any other write to its row.

An insert that an author lacked is another row if it differs from the author's insert, and the first update after both has replaced that cell.

A bulk write of 0.1.0 gets the same rule, so that no size changes the result. Its removed values need a scan of its two trees, which a process caches for 16 writes. Above 500,000 distinct values, every value
counts as removed. Marking each of its updates instead was rejected on paper: a backfill would conflict with every concurrent write. The columns that it has read do not tell either, since they include those of a `WHERE` clause.

The write indexes of 0.1.0 and 0.2.0 list neither the choices nor the key updates of 0.1.0. A node therefore derives the index again if 0.1.0 has written the first entry of the log.
That reads the whole log once, at the first start after the upgrade. The time was not measured.

## The build f550863

Its exchange of keys stayed open for two rounds, on a wrong diagnosis: that its commit equals one in which 0.2.0 exchanges cells, so that marking it would make ordinary work
conflict. Three designs were weighed on that premise: the rule of 0.1.0 for all commits without operations, a comparison of whole rows at merge time, and a stop in clones whose state has that build's format.

Reading that build's `record_write` ended them. It does record the exchange, with the kind `KeyUpdate` on each update, which no later release gives to an update.
Release 0.2.0 had [added the kind `FormerKey`](key-update-merges-by-key.md) and gone on merging the older kind cell by cell, to keep the rows of released histories. That is no longer needed, because the guard accepts what a log has already merged.

Such an update is now decoded as `FormerKey`, so the rule is exact and no commit of 0.2.0 is affected. A bulk write of that build says only that some key has changed, so all of its updates count.
The write index is derived again if that build has written the first entry, since 0.2.0 stored the older kind in it.

## A vacated key

Six ways to reuse a key then ran on the binaries of all three releases, each against a concurrent update and a concurrent child. One more could be detected: 0.1.0 gives a row a new key, and inserts
another row under the former one. That is an insert and an update, and the update's new cells come from nowhere. It now counts if at least half of its *former* cells are in an inserted row that a statement has read,
as a key update does. Without the condition on reads, any commit that inserts a NULL and overwrites another would be marked.

## Limits

In these cases the commit has the bytes of one that only updates cells, so no merge can tell that a concurrent write reaches another row:

| Releases | Statements of one commit | Equal commit |
|---|---|---|
| All before 0.3.0 | A delete, and an insert under that key | An update of the cells that differ, which was the documented meaning |
| 0.1.0 | An exchange of keys, and edits of most of the cells that differ | Updates of those cells |
| 0.1.0 and f550863 | An exchange of the keys of two equal rows | No write |

Stopping at all of them would make every pending update of those releases conflict with any concurrent write to its row.

The first case was checked again against `record_delta` of 0.2.0. It records the net delta, the written columns that were read, and the kind `Replacement` only if an `ON DELETE` action ran.
`DELETE FROM users; INSERT INTO users (id, name) VALUES (5, 'Bob')` and `UPDATE users SET name = 'Bob'` therefore give one write, and the working set has no more. The manual of that
release says that both merge as an update. A conflict for the first would be one for the second, which is an ordinary edit of another cell, and would change what a stored commit means.

## Tests

`merge/unpushed_key_update_of_earlier_release_redirects_update`, `merge/released_choice_between_parents_redirects_child`, and `legacy_writes.rs` of `anabranch-history`.
`merge/vacated_key_of_first_release_redirects_update` has the vacated key, and `merge/unpushed_reinsert_of_earlier_release_redirects_update` is an expected failure.
`merge/unpushed_bulk_key_update_of_first_release_redirects_update` and `merge/choice_of_first_release_redirects_child` cover bulk writes and stored indexes.
`merge/unpushed_key_update_of_intermediate_build_redirects_update`, `merge/key_updates_of_intermediate_build_conflict_in_every_order` and
`merge/merged_key_update_of_intermediate_build_keeps_its_rows` run f550863.
