# `resolve` decided conflicts that nobody had seen

## Who found it
The oracle report, by a model.

## How it showed
`conflicts` listed one cell. `resolve --ours` then also accepted that a migration deletes a user and two posts
(`resolve_accepts_unlisted_row_loss`). `resolve --theirs TABLE` counted a conflict on a computed cell as resolved and left it open
(`resolve_table_leaves_counted_conflict`).

## Cause
Without a table, `resolve` ran the merge with the policy of `--on-conflict`. With a table it ran exactly one round, although a round
searches for the causes of computed cells only if it has nothing else to undo.

## Fix
`resolve` compares each conflict with the stored list, which also covers a write to the clone after the stop. Without a table it adds
the conflicts of writes that depend on a retracted one. Whatever else appears is listed, and the command prints the first of them. With a
table it repeats until the selected conflicts are gone. A policy accepts a migration's consequence only in its first round.

A list that was cut off at 10,000 conflicts stands for all conflicts of its kinds and version.

## Attempts that failed
The first version failed with status 3 when conflicts remained. That broke a caller which repeats `resolve` while conflicts are listed,
as the manual allows, so it now succeeds and reports the number left, like the other forms.

## Cost
A user may have to run `resolve` more than once. Speed was not measured. No format changed.

## Tests
`crates/client/tests/client/resolution_scope.rs`: the three `resolve_…` tests and `ours_accepts_no_loss_of_rows_that_another_conflict_hid`.
