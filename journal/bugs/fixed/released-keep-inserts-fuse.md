# Two inserts of release 0.1.0 fused although it had never merged them

## Who found it

The tester of the operator's tools, a model.

## How it showed

Under `ON DUPLICATE KEEP`, an unpushed insert of 0.1.0 became one row with an identical pushed one when the current release merged
them.

## Cause

The separation exempted every pair of such inserts, so that the rows which 0.1.0 had fused stay fused.

## Fix

A pair is exempt only if the log has both, or if an incoming log entry or an incoming commit with writes of 0.1.0 descends from
both. An insert that meets a migrated row is treated alike. The merge function is unchanged, because a separation is a further
commit.

## Attempts that failed

None.

## Cost

Unpushed inserts that 0.1.0 showed as one row become two when they are pushed, unless it made a later commit with writes on top of
both.

## Tests

`identical_inserts_are_two_rows_whichever_release_wrote_them` and the test after it in
crates/history/tests/history/legacy_writes.rs, and the script merge/released_keep_inserts_fuse.sh.
