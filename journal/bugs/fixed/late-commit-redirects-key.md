# A late commit gave a key to another row

## Who found it

The migration report, the report on admitted bugs and the report on leads, all by models. The oracle of the history tests
found the variants with several pushes.

## How it showed

`sync` exited with 0, and an acknowledged write or reference then belonged to another row: an admin grant went to the
user who took a freed login, a deleted account returned, and another step of a list was marked as done. The scripts are
`late_key_reuse_redirects_child`, `keep_renumbering_redirects_update`, `numbered_primary_key_is_redirected`,
`numbered_reference_is_redirected`, `untraced_copy_undoes_delete`, `untraced_copy_misses_reinsert` and
`json_position_key_redirects_update`.

## Cause

A write records the origins of its own row, as far as the lineage has them. Nothing recorded the origins of its parent. A
query through a common table has no lineage, identical rows share their origins, and so do the elements of one array. In all
these cases the merge found no evidence of a move, and took that for safety.

## Fix

A merge of late commits computes the *redirects* of each base: the keys that now identify another row
(`consequence/redirects.rs`). A concurrent write or reference to such a key is a `moved` conflict (`redirected_writes.rs`).
The entry records its redirects, so the newer commit is also refused if it arrives second, and a clone that lacks the older
version finds the same conflict. For an incoming reference, the merge also checks that its parent did not get its key from a
write that the author lacked (`acquired_keys.rs`).

The check decides only acceptance. Two commits that a remote branch has accepted together are exempt.

## Attempts that failed

- Extending the lineage through common tables was not built. It would make published migrations irreproducible.
- The first version compared only the bases before and after one entry. In 6 of 8,000 random histories the oracle still found a
  redirected reference, as when one push frees a key and the next one reuses it. `acquired_keys.rs` closed all six.

## Cost

Log entries have format version 3, and entries without redirects keep their IDs. The side that arrives second can usually
not win, and must repeat its write. A reference to a rekeyed table costs a few lookups if its author has missed a late commit.
No time was measured.

A write to a row without lineage is not checked against commits that precede the upgrade. That concerns only a clone that
migrated before it had pulled them.

## Tests

`crates/client/tests/client/late_redirects.rs` runs each kind in both orders, with and without a further migration. After each
entry, the oracle asserts that no reference has a parent with other sources than for its author.
