# `--on-conflict` could not resolve a conflict on an aggregate

## Who found it
The admitted report, by a model (K26).

## How it showed
Two late inserts together broke the CHECK of a sum. `sync --on-conflict` refused both sides, although `sync` and `resolve --theirs` worked
(`aggregate_conflict_refuses_both_sides`). `merge --on-conflict theirs` was refused too.

## Cause
A conflict that the remote reported stays open until one of its rows is resolved, and this one names none. The clone dropped the reports that it had
reproduced only when it recorded a stop, which a policy does not do. In a branch merge, the search for the cause tried our writes without theirs.

## Fix
Every attempt drops the reproduced reports. In a branch merge the search starts from their rows.

## Attempts that failed
None.

## Cost
No format changed, and speed was not measured. `ours` is still refused, because it would discard a row that the conflict does not name.

## Tests
`policy_resolves_a_refusal_that_names_no_row` in `crates/client/tests/client/resolution_scope.rs`.
