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

## Limits

A key permutation is still missed if 0.1.0 stored it as a bulk write, or if the build f550863 made it. The first upgrade step therefore says to sync every clone.
A child of the losing insert is missed if 0.1.0 made the choice and 0.2.0 has built the remote's write index, which then does not list that choice.

## Tests

`merge/unpushed_key_update_of_earlier_release_redirects_update`, `merge/released_choice_between_parents_redirects_child`, and `legacy_writes.rs` of `anabranch-history`.
