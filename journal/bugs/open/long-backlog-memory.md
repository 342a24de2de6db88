# The memory of a pull grows with the unpushed commits

## Who found it

The report on admitted issues (K29), by a model.

## How it showed

`long_backlog_pull_memory`: a pull of a debug build needed 348 MiB with 36 MB of unpushed commits, and 1,619 MiB with 144 MB. No row is
wrong and no work is lost. A `sync` or `push` delivers the commits first, and the pull then has none to merge.

## Cause

From reading the code: a pull lists all unpushed commits twice, each decoded and encoded, and merges them as one log entry. It then also
holds their timeline records, the changed rows, the new tree nodes and the encoded entry.

## Fix

None yet.

## Attempts that failed

None was built. Merging the commits in batches, with the present merge as the fallback for a batch with conflicts, is not enough by itself.
Each batch needs the log from the position of the last pull, so the clone's timeline would index all earlier batches again. A fix needs a
timeline that skips a commit's own ancestors, and a pull that lists its commits as a stream. Merging in several entries also
fails if a later commit resolves the conflict of an earlier one, as [the design of large backlogs](../../decisions/large-backlogs.md) shows.

## Cost

None.

## Tests

Only the script, which fails.
