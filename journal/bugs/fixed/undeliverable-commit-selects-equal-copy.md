# A write reached the equal copy of another source after a forced retirement

## Who found it

A model inferred both cases from the code, and another reproduced them.

## How it showed

A migration copied one comment of each issue. An undeliverable commit had made it select another comment in its author's clone. The author's later write to that copy, or a child of it,
passed to the remote's copy in two cases: both comments had equal cells, or an earlier push had delivered the graft while the write was on a branch.

## Cause

The check of copies with lineage ran only if the cells of the base row had changed. Both it and the check of copies without lineage read only the grafts of the same push.

## Fix

One rule in `merge/omitted_selections.rs` replaces both. It reads the grafts that an author can have without having pulled them, and ignores the cells.

| Option | Outcome |
|---|---|
| Report every write to a table whose selecting columns an undeliverable commit has written | Not built. One undeliverable insert would make all of its author's writes to a rekeyed table conflict |
| Add an index record for each table that a graft has written | Not built. The index of release 0.2.0 would lack it |
| Report a write to the row's own source, or to any row that can displace it | Chosen. A copy whose key contains that of its source is exempt |

A test of that fix found a third case. A remote branch had both the commit and the later write, and `main` merged it after the retirement. The check exempted the write because that branch
had acknowledged it, although together with the omitted writes. The exemption no longer applies if the graft comes from a branch that started before the retirement.
Removing it altogether was rejected on paper: every branch that starts later would conflict over grafts whose writes it never had.

A further case was inferred from that fix, and then reproduced: a clone had delivered the graft to `main`, so the graft did not tell which branch had the commit. The branch that has accepted
the write now counts too (`migration/graft_on_main_exempts_update_of_remote_branch`). A branch that began before the retirement therefore conflicts even if it has only the graft.

## Cost

Only a branch with grafts runs the check. It looks up the entry that each incoming commit has pulled, and reads the later entries only if they have a graft and that commit has unpulled ancestors.

## Limits

After an undeliverable bulk write to the source table, each of its author's writes to such copies conflicts. Only `theirs` ends these conflicts, and the write must be repeated.

## Tests

`migration/update_passes_to_equal_copy_that_undeliverable_commit_replaced`, `migration/update_passes_to_copy_after_push_of_graft` and
`migration/update_of_remote_branch_passes_to_other_copy`.
