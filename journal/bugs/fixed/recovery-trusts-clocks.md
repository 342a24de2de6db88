# `push --recover` overwrote a newer write when a clock was behind

## Who found it

It was entry K10b of the journal report. The report on admitted bugs, by a model, reproduced it.

## How it showed

`remote/recover_with_clock_skew_overwrites_new_write`. The restored node's clock was five minutes behind. A recent
clone's recovered commit silently replaced a write that had been acknowledged after the restore.

## Cause

A graft descends from the last entry of the backup, which the clone found by comparing entry times. Entries after the
restore looked older than the lost ones, so they became ancestors of the recovered commits.

## Fix

The remote records, for each branch, the indexes at which its log was created, restored, or resumed by `cluster
recover`. The graft descends from one of those. If the clone holds the common entry, it uses that and no estimate.

Times still choose among several recorded indexes, since a clone does not know which restores its history already
includes. Too early a choice gives conflicts and loses nothing.

## Attempts that failed

None.

## Cost

The database record is at version 3, so earlier releases refuse a newer backup. The wrong result remains possible for a
restore that an earlier release made, and for a clone that misses two restores with a clock that is behind between them.

## Tests

`recovered_commit_conflicts_with_a_write_after_the_restore_whatever_its_time` in
`crates/client/tests/client/backups.rs`.
