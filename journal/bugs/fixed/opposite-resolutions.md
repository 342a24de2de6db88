# Opposite resolutions discarded the writes of both sides

## Who found it
The model tester of the core found the cases with one cell. An exhaustive test then showed them for every kind of conflict.

## How it showed
Two branches had the same two conflicting commits, and each resolved them with `sync --on-conflict ours`. The branches merged without a conflict,
and the cell had its original value (`opposite_sync_resolutions_discard_both_values`). For cells that was a regression since f550863.
If one branch had used `merge`, there was a conflict, but choosing the other branch also gave the original value
(`choice_between_opposite_resolutions_keeps_neither`). Deletes, key updates, counters, UNIQUE values and children were lost in the same ways.

## Cause
A resolution retracts the loser and confirms the winner, and only the confirmation makes the opposite resolution a conflict. A sync confirmed nothing,
because it took its commits for private whenever they had no entry header. A commit that another local branch has, or that was pushed from one, has none.

With one confirmation only one of the two writes is disputed. The choice undid the amendment of that write, and left the other retracted.

## Fix
A sync asks `list_shared_commits`, as `reset` does. If any of its commits is shared, it resolves like a branch merge.

A commit can also become shared after its resolution, through a copy of the clone or a branch that starts at it, and earlier releases confirmed nothing.
A choice against a confirmation therefore restores what the same commit retracted in those cells. If it overrules all confirmations of that commit, it restores
the winner's writes in other rows too (`list_overruled_retractions`). A confirmation of a cell in which the commit also retracts an update may stand
(`partly_overruled_resolution_keeps_neither_unique_value`, `partly_overruled_resolution_restores_a_unique_value`).

## Attempts that failed
Confirming in every sync was rejected: two clones that meet one remote write and choose different sides would conflict again.
Confirming only our own winning writes in a private sync was built. It left half of the cases, since `theirs` still confirmed nothing.

## Cost
A sync that has conflicts reads the unpushed entries of the other local branches. If it has shared commits, its resolution also copies the winning writes,
and conflicts with a concurrent revert of them. Speed was not measured. No format and no merge rule changed.

## Open
A commit does not record which retraction belongs to which confirmation. If a resolution of commits that were still private overrules only some of the other's
choices, a write in another row, such as the other holder of a UNIQUE value, stays retracted if a choice about another UNIQUE value stands.
`merge/overruling_one_of_two_unique_choices_keeps_neither` is an expected failure.

## Tests
The ten tests `resolutions_of_*` in `crates/client/tests/client/opposite_resolutions.rs`. Each runs one kind of conflict through 14 ways of resolving it twice
and 6 choices of sides.
