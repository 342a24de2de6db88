# A copy passed to another row if no window function selected it

## Who found it

The author of [the rule for ranked copies](copy-passes-without-redirect.md), by reading. The oracle found the replaced sources, in 23 histories.

## How it showed

A migration copied the best member of each team with `NOT EXISTS`, a correlated count, a flag or a join. Its author wrote a phone number to the copy, while another clone's commit made another member the best one. That member got the number.

## Cause

The conservative rule knew two kinds of query. For a ranking, every unseen change conflicted. For all others, only a change of the key's values did, as if a key had one row. The shape of the query does not decide that, but the rows do.

## Fix

The *candidates* for a key are the input rows that have its plainly copied values. A copy can pass only if its candidates change, or if it has several and something selects another one. That one rule replaces the two kinds:

- A key that a primary key or a UNIQUE constraint covers has one candidate. For other keys, the input table is read once.
- A computed part of the key is ignored, which only adds candidates. Without any plain part, all rows are candidates.
- The members of a group are interchangeable, so it is the same while an unchanged one remains.
- An update of a candidate counts if the key has a position in a list.
- What selects is traced back through the earlier statements and migrations.

The exact comparison for late commits had four gaps of its own.

| Gap | Fix |
|---|---|
| The source keys of equal copies were compared only for rankings | They are for every key that does not identify its source |
| A comparison of two rows of one table was no ranking, so `EXISTS` behind `DISTINCT` hid the change | It is one, except for the equality of two columns. Counting `<>` made the recursion of `row_that_keeps_its_key_merges` conflict |
| A source that was deleted and inserted with equal cells is in no difference | The replaced rows come from the writes |
| A restored cause, a key change of the copy, and an equal copy that takes a vacated key escaped the redirect | A cause counts whenever its status differs for the author. References follow key changes. A returning key is a redirect |

A redirect exists only for the versions that the log had then. A late commit between two upgrades therefore counts as preceding the second one.

Fresh and longer histories of the oracle then found four more gaps, which `model/regressions.rs` pins.

| Gap | Fix |
|---|---|
| In a table whose redirects are too many to list, a copy returned under a logged delete | The written keys are also found against the new base |
| In such a table, an equal copy replaced a removed one | Any further late commit makes the write conflict |
| A merged branch counted as having checked a write that it had discarded | The write must be in effect there |
| A source returned as the author had it, but had lost an update while it was absent | An amendment of a key compares all cells of its row |

A parent that a late commit makes a migration filter out has no delete, so the guard did not look at a newer insert of its key. It now does for every table whose keys a migration can change.

## Options that were rejected

Neither was built.

- **Every unseen change of a selecting column conflicts.** That is sound, but a plain table move through a join would stop for each concurrent insert.
- **Running the migration on the author's rows.** That is exact for an author who had a prefix of the log. An author with own late commits still needs the conservative rule, so it would have been a third mechanism.

## Cost

The input is read only if an unseen commit has written a selecting column, with 16 bytes of memory for each row. A late commit that changes a selecting column evaluates such a query twice more. Doing so for keys that identify their source
exceeded the work limit of `late_commit_does_not_evaluate_a_step_for_each_of_its_rows`.

## Limits

If the copy's key is computed, each unseen delete or update of a selecting column conflicts until the clone has pulled. A side that has reverted a write to a source after writing the copy may be unable to win; `theirs` finishes.

## Tests

`crates/client/tests/client/selected_copies.rs` has 24 queries, each with a write and a reference, before and after the upgrade.
