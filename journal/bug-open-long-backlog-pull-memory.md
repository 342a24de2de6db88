# A pull needs memory in proportion to the unpushed commits (open)

## Who found it

The report on admitted faults (K29), by a model.

## How it showed

With 144 MB of unpushed commits, `pull` needed 1.5 GiB. Nothing was lost.

## Cause

A pull merges all unpushed commits into one log entry, so it holds the commits, their decoded writes and the encoded entry at once.

## Fix

None. `push` sends a backlog in parts, so a clone that can push without a conflict avoids the large merge.

## Attempts that failed

No code was written. Merging in several entries fails if a later commit resolves the conflict of an earlier one, as
[the design of large backlogs](large-backlogs.md) shows. A bound needs an entry that is written and read as a stream, which changes every
reader of the log.

## Cost

None.

## Tests

The script `merge/long_backlog_pull_memory`, which fails.
