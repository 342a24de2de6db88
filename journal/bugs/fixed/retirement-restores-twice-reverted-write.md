# A write that was reverted twice returned after a retirement

## Who found it

The independent test of the fixes of merges, by a model.

## How it showed

A write was reverted, restored by another revert, and reverted again together with a commit of version 1. After that version was retired by force, the last revert
was undeliverable, and the restoring one reached the remote.

## Cause

An undeliverable revert kept back the commits that it names. The revert of a revert names only the commit of the original writes.

## Fix

It also keeps back the earlier undelivered reverts that have restored writes of a commit that it names.

## Cost

None without an undeliverable commit.

## Tests

`merge/retirement_restores_write_that_was_reverted_twice`.
