# The entry index hid entries that a merge had fetched

## Who found it

The [test of the faster upgrades](../../checks/testing-the-speed-of-upgrades.md), by a model. 5a5c1817 had caused it.

## How it showed

In an undamaged store with an entry index, `merge origin/feature` failed with `missing: log entry 46 is not stored here`. The source had merged a branch that forked
before the store's oldest entry. Nothing changed, and a repetition succeeded.

## Cause

A stage keeps its timeline while its tip is the same, so the timeline outlives a download of older entries. `IndexReader` kept a copy of the branch from its first lookup.
The next attempt therefore lacked the same entry, which the merge takes for damage.

## Fix

The reader keeps no branch. A lookup that reaches before the index reads the log of the branch that it was given, as a timeline without an index does.
Dropping the timelines after each download would also have worked, but would decode their entries again.

## Cost

Each such lookup copies the `Branch` value, which has the roots of the trees. That was not timed.

## Tests

`timeline_finds_entries_that_were_fetched_after_its_first_lookup`.
