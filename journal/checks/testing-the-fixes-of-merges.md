# Testing the fixes of merges

A model that had not written them read the fixes since a7cdfac7 to the guard, to resolutions and to `sync --migrate`, and tried to break them.

## What ran

101 handwritten histories ran through the command line against one node, each with the builds before and after the fixes. They cover `resolve --sql` at older
versions and after retirements, composite references and those with a merge rule, reverts before a forced retirement, references that the log had accepted,
rekeyed copies, and failing migrations with a policy. Their rows were compared by hand with what the authors meant. No history was generated, and none used data
of an earlier release or a lazy clone.

## Finds

| Find | Priority | Also before the fixes | State |
|---|---|---|---|
| [An action exempted another reference](../bugs/fixed/sql-action-hides-other-reference.md) | 2 | Yes | Fixed |
| [A retirement gave a third parent](../bugs/fixed/retirement-gives-third-parent.md) | 2 | Yes | Fixed |
| [A key update kept a mixed reference](../bugs/fixed/sql-key-update-keeps-mixed-reference.md) | 2 | Yes | Fixed |
| [An assignment lost behind a copied cell](../bugs/fixed/sql-assignment-loses-behind-copied-cell.md) | 2 | Yes | Fixed |
| An assignment that its rule prefers was refused (same page) | 3 | No | Fixed |
| [A twice reverted write returned](../bugs/fixed/retirement-restores-twice-reverted-write.md) | 2 | Yes | Fixed |
| [An unrelated parent gives a false conflict](../bugs/open/retirement-gives-false-conflict.md) | 3 | No | Open |
| [A policy skips a failing uncommitted row](../bugs/fixed/policy-skips-failing-uncommitted-row.md) | 3 | Yes | Open |

The tester wrote these fixes, so nobody else has tested them. Eight histories aimed at the exemption of references that the log had accepted, and found nothing.

Two leads have no script. `theirs` discards both of a clone's own rows if a migration gives them one key, although one would do. After a table move, a `REKEY`
and a retirement, a late delete of any row conflicts with an unpushed reference to another one, as it did before the fixes.

## The changed tests

A replacement must assert one exact outcome, show that a new stop names the rows and changes nothing, follow the hint to the original's rows, cite the changed
rule, and still fail for the original bug.

| Test | Change | Verdict |
|---|---|---|
| `undo::abort_of_an_unrelated_migration_changes_no_row_after_a_resolution` | Some statements are refused | Weaker: it checked only the error code, and never made the refused edit. It now checks the named row and the unchanged state, makes the edit after the merge, and asserts its values |
| `replaced_parents::sql_gives_a_child_to_the_row_that_it_has_made_of_both_inserts` | The delete needs an assignment of the reference | It reaches the original's rows, but did not check the state after the refusal or cite the rule. Both are added, the former for every scenario |
| `write_listings::revert_of_a_row_that_an_undeliverable_resolution_has_moved_is_undeliverable` | It expects no reverted row | Stricter, since the original expected the bug. The rule is now cited |
| The token model's refused `resolve` | A changed merge is a failure | Stricter |

The other changes of these fixes only add tests. Their regression scripts changed only in comments.
