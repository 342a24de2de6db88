# A recovery out of order undid a key change or a delete

## Who found it

Two earlier fixes had noted these cases from reading the code. A model then reproduced both, with the former merge and with the guard.

## How it showed

A newer part of a lost history was recovered first, and the older clone then chose `theirs`, as the manual says.

1. The older part had deleted a parent and then rekeyed its table. The delete was discarded, so its child returned.
2. The older part had passed a key to another row, and both the newer part and a commit from after the restore had added a child of that key. The key
   changes were discarded, so the newer part's child passed to the wrong parent. The existing test compared only the parents' names.

## Cause

`theirs` writes the result of both parts in their order. Where it cannot compute that, it fell back to discarding the older write, as in any conflict.
But the authors of the newer part had that write and built on it.

## Options

| Option | Outcome |
|---|---|
| Refuse the newer part until the older one has arrived | Rejected on paper. No clone may have the older part |
| Refuse the older part, and have the operator restore again | Rejected on paper. The newer part's resolutions would apply a second time |
| Follow the rows through key changes and migrations | Not built. Each earlier case of that kind needed further cases |
| **Refuse only that choice** | Built. The push and every other conflict proceed as before |

## Fix

Before the fallback, a choice is refused if the winning writes follow a graft that may stand for the losing ones, and those are a key change or reach the row through
a migration that changes keys.

## Attempts that failed

`resolve --sql` is the way out of case 2 only. In case 1 it also discards the delete, and lists the child that returns. The refusal therefore says to keep the older
write and to repeat the newer ones.

## Tests

`newer_part_cannot_win_by_discarding_a_delete_from_before_a_rekey` and `remote/recovery_across_rekey_restores_deleted_child` are new.
`child_from_after_the_restore_does_not_overwrite_a_renumbered_row` and `remote/recovery_with_newer_child_overwrites_renumbered_row` now follow the
refusal, and also check the keys and each child's parent.
