# Merging uncommitted changes after a long absence

## Problem

A clone that is far behind catches up by copying trees, and gets only the last entries of the log. The remote merges its
commits, but the clone must merge its uncommitted changes itself, which needs every missed entry. The clone decoded all of those
entries at once, and its timeline then held a record of every missed write.

## Options

The figures are the peak resident memory of one sync with one uncommitted row, after 3,000 missed commits of 50 rows each. The
baseline is a clone that has committed the same row. Each is one run of a development build.

| Option | Uncommitted | Committed | Ratio |
|---|---|---|---|
| Fetch and store the entries in batches of about 8,192 writes | 58,900 KiB | 33,044 KiB | 1.8 |
| Also omit the writes of other rows from the timeline, and let a batch grow by only 32 entries | 37,452 KiB | 34,932 KiB | 1.1 |

The timeline starts to omit writes after 8,192 records, so a short log is indexed as before. If the merge then asks about another
row, the timeline reads the log once more and indexes everything. The result of a merge is therefore the same.

Two options were not built:

- Comparing the edited rows in the old and the new trees, without any entry. It misses a value that was changed and changed back,
  so the outcome would depend on how the clone caught up.
- One pass over the log for each subject that the merge looks up. Its memory is bounded, but its time grows with the number of rows.

## What still grows

The timeline keeps a record for each missed commit, and the sync still downloads and reads every missed entry.
