# Testing the deltas of late rows

A model that had not written them tested three changes on unchanged binaries: [deltas for bases and lineages](../decisions/deltas-for-late-rows.md),
[older versions on demand](../bugs/fixed/late-rows-rewrite-older-versions.md) and [the removal of unused mirrors](../bugs/fixed/mirrors-of-deleted-branches.md).
It found no wrong row, missed conflict or lost chunk. Every remote had one node, and nothing was timed.

## What ran

| Run | Extent | Result |
|---|---|---|
| One random history beside a daemon and without one: late commits through a rekey, a backfill, a table move and a split, with reverts, `--as-of`, branches, retirements, `gc`, a paused daemon and repairs | 59 histories of up to 12,000 rows, 34,970 commands. 7ea545e6 started 13 of them | Equal rows and outcomes, except in two histories. There both sides refused a revision at a retired version, with different error codes |
| Random rollouts beside a daemon, against a recomputation in version order | 71 histories | 70 agreed. One ended because its generated migration was refused |
| The earlier comparison of shared and plain clones under faults | 9 histories, 8,717 commands | No difference |
| Eight clones skip a version at once with conflicts, beside `gc`; `gc --lease-timeout 0s` in a loop beside 12 new clones, task branches and first pushes | Once | No failure |
| Bulk writes over a tail, repaired after the store's deletion; 54,000 late rows beside about 180 syncs | Twice | The expected counts and sums |
| A first push of a tail to a new database, and a lazy clone's branch from before late commits | Once | No failure |

## Finds

| Find | State |
|---|---|
| [`gc` freed a mirror that was read offline](../bugs/fixed/mirror-that-was-read-offline.md) | Fixed |
| A client of 7ea545e6 could not decode a sync reply, although its commit was merged. `SyncReply` had gained a positional field | Older than these changes, and passed on to be fixed separately |

Two consequences of the removal of mirrors remain.

- An unregistered copy of a clone loses a pushed branch once the original and the remote's branch are deleted and `gc` has run. Its other branches stay usable, and a moved clone loses nothing.
- By the code, a read of `origin/BRANCH` keeps the mirror for the whole lease timeout, also when low disk space ends leases after one hour. That was not run.

## The changed test

`storage/late_rows_rewrite_older_versions` is the only existing test in which more than a comment changed. It now pushes one ordinary commit before it measures. **The replacement is accepted.**

| Script | Build | Bytes with the idle clone / without it | Limit 1.5 |
|---|---|---|---|
| Original | With the fix | 148,448 / 95,200 | Fails |
| Original, with ordinary commits in place of the late ones | With the fix | 146,896 / 93,648 | Fails |
| Replacement | With the fix | 18,552 / 18,552 | Passes |
| Replacement | Before the fix | 3,001,560 / 556,272 | Fails |

The original fails without any late row, so it measures something else: the index of the first segment after `gc`, which is proportional to the store. The product could pass it only with
smaller segments, which would add probes to lookups in every store.

| Condition | Verdict |
|---|---|
| One exact outcome | Met. The rows, the sizes and the limit are the same. Without the constant, the limit allows 9 kB of excess, where the original allowed 48 kB |
| A new stop names its rows, and its hint reaches the original's rows | Both are vacuous, because there is no stop |
| It cites the changed rule | Met. No rule changed, and its comment gives the reason |
| The original bug still fails it | Met, at 5.4 |
