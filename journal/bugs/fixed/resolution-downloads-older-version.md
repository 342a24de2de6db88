# A plain conflict with a late commit made a clone download an older version

## Who found it

A run on separate machines with 60 million rows, and the records of an earlier one with 30 million, which a model read.

## How it showed

A clone had a cell conflict at version 2 with a late commit of version 1, and synced with `--on-conflict`. Its store had just collected version 1. The sync downloaded
that version, 11 GB in 120 s, and filled the disk. Every later sync tried again. In the earlier run the store still had the version, and such a sync took 22 s.

## Cause

The resolution amends the late commit, so it writes to version 1. The leader made no resolution that was older than the push, because the push did not have the locks of a late commit.
It left the conflict to the clone, which needs the rows of every version that it writes to.

## Fix

A late push may get a resolution of any live version. If the pipeline finds that an ordinary push needs one, it hands the push to the queue of late pushes. The merge has the
same checks on both paths. The leader then also tries whether the choice can do without the older version, as the clone does.

Other branches than the default one are unchanged, because only the clone checks that the default branch has not retired the version.

## Cost

The leader merges such an ordinary push once more. It used to refuse the push, and then got a late one from the clone. Not timed.

## What is left

A resolution that the clone makes still needs the older version: in `pull`, for a conflict that is not plain, and for an ordinary push of more than 64 rows or with too much work for the pipeline.
`migration/pull_with_late_conflict_downloads_older_version` is an expected failure for `pull`: its store grows from under 0.2 MiB to 4.8 MiB for one cell.

## Tests

`conflict_with_a_write_of_an_older_version_takes_one_request` counts the requests. `random_syncs_equal_the_resolutions_of_the_clones` compares each such resolution with the clone's own.
