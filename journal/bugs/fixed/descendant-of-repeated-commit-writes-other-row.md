# The descendants of a left-out commit wrote other rows

## Who found it

The independent test of the core, by a model.

## How it showed

A sync left out a [repeated commit](commit-applies-twice-after-reset.md) with the documented error. The second sync delivered the later commits without a conflict:

- `clone/descendant_of_repeated_commit_deletes_other_row`: the left-out commit had swapped two keys, and a delete of Bob deleted Ann.
- `clone/copied_uncommitted_insert_passes_child_to_other_row`: it had inserted Bob under a key that the other commit gave to Cy, who received Bob's role and grant.

## Cause

The graft recorded nothing about the writes that it omitted, so the merge took the later authors to have seen the rows from before them.

## Fix

The graft lists the omitted writes and names the commit that it repeats. `history/src/merge/repeated_writes.rs` refuses a write or a reference if its author had the graft but not that commit, and the graft omits an insert, a delete or a key change of the row, or an update of the referenced columns. It follows the row back through migrations. Writes that both commits have do not count.

The check runs in every merge, so it also finds a descendant that arrives after the graft, as from a third copy. `theirs` discards the write, and the user can repeat it on the merged rows.

## Attempts that failed

Listing the omitted writes was not enough. The existing checks read them only for retired versions, and both scripts still failed.

## Cost

A merge in which an author has commits beyond its prefix of the log makes one more index lookup, for grafts. If it finds one, it makes further lookups for each written row and its parents. A bulk write that differs between the two commits makes every later write to its table a conflict. Nothing was timed.

## Tests

The two scripts, `descendant_of_a_left_out_insert_does_not_reach_another_row_under_its_key` and `descendant_that_arrives_after_the_graft_of_a_key_swap_does_not_delete_another_row`.
