# A refused `resolve --ours` kept its discards, and the next choice deleted unrelated rows

## Who found it

The independent check of random command histories, by a model.

## How it showed

`resolve --ours` was refused and named the other side. `resolve --theirs` then deleted acknowledged rows of another clone that no conflict had named.

## Cause

There were two. The search for a cause took an unrelated insert, because its trial ended at a foreign key violation, and the search believed
that a `moved` conflict is found before constraints are checked. The command then saved the discards of its earlier rounds together with its error.

## Fix

A failed `resolve` saves nothing. A refused `--on-conflict` records the merge without its choices. A trial counts as having ended a conflict
only if it has passed the last step that can find that kind of conflict.

## Attempts that failed

Not saving the refusal made the script pass, but `resolve --ours comments 1` still accepted the unrelated discard, because it decides only
one round. The order of the steps had to be corrected too.

## Cost

After a refusal the user no longer sees the dependent conflict at which the side failed, and reaches it with `resolve --ours TABLE KEY`. A
refused policy merges once more.

## Tests

The scripts merge/refused_choice_discards_unrelated_rows.sh and merge/choice_of_one_row_discards_unrelated_rows.sh. Property 1 of
crates/client/tests/client/model/tokens/statements.rs compares the state file around every refused command.
