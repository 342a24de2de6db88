# One idle clone made its store rewrite all older versions

## Who found it

The independent check of limits, by a model.

## How it showed

`storage/late_rows_rewrite_older_versions`: a store with one clone at an older version wrote 5.5 times the bytes of another store for the same late rows.

## Cause

The fetch daemon composed the mirror of all those versions every 2 to 15 s, in case a clone needed it. That rewrote the older heads, their indexes and the migrations' runs.

## Fix

The daemon no longer does so. The first command that needs that mirror composes it, under the lock that already made the others wait. It reads the log only up to the last late commit.

## Attempts that failed

The script still measured 1.56 against its limit of 1.5, although both stores grew by the same bytes at its second and third push. The first write after `gc` creates a segment, whose empty index
is proportional to the store: 239 buckets of 512 bytes in the store with three versions, and 134 in the other. The rewrites had hidden that constant.

The script now pushes one ordinary commit before it measures, with the same rows and the same limit. It measures 1.0 with the fix, and 5.5 without it.

## Cost

A command that needs older versions reads all entries from the last composition, or from the upgrade, to the last late commit. That was not timed.

## Tests

The script, and `mirror_of_several_versions_merges_late_commits_after_deferring_others`.
