# `migrate abort` delivered a row that no user had written

## Who found it

A model, while looking for other cases of [a tester's find](../open/corrected-violation.md).

## How it showed

`migration/abort_keeps_provisional_parent_with_zero_counter`: a clone deleted an account, migrated, inserted it again and pulled a child of
it. The abort skipped the insert. The next sync delivered the account with a balance of 0, and reported no conflict.

## Cause

The pull had restored the parent at the old version with a provisional write, whose counters are 0 because the newer insert adds to them.
The abort replayed that automatic resolution without the insert.

## Fix

An abort leaves out a commit with provisional writes if it skips a write that the commit confirms. The conflict then returns.

## Attempts that failed

None.

## Cost

Such an abort replays nothing, as whenever older commits conflict with pulled ones. The branch `aborted-migration-N` keeps the work.
That includes commits which fit, as a model tester showed (`abort_skips_fitting_reinsert_of_other_parent`, an expected failure until obsolete conflicts needed a choice). No fix was
built, because they follow a pull that no longer merges. The change stays, since the abort names each commit that it leaves out.

## Tests

`conflict_that_a_skipped_commit_had_made_obsolete_returns` in `crates/client/tests/client/aborted_keys.rs`, and the script.
