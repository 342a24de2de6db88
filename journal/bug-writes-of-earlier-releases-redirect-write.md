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

## Limits

A key permutation is still missed if the build f550863 made it. Its commit equals one of 0.2.0 that exchanges cells, so marking it would make that ordinary work conflict.
The first upgrade step therefore says to sync every clone.

## Tests

`merge/unpushed_key_update_of_earlier_release_redirects_update`, `merge/released_choice_between_parents_redirects_child`, and `legacy_writes.rs` of `anabranch-history`.
`merge/unpushed_bulk_key_update_of_first_release_redirects_update` and `merge/choice_of_first_release_redirects_child` cover bulk writes and stored indexes.
`merge/unpushed_key_update_of_intermediate_build_redirects_update` is an expected failure.
