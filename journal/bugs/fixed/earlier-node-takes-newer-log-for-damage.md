# A node of 0.2.0 took a newer log for damage

## Who found it

A model that started each earlier binary on the files of this release.

## How it showed

0.2.0 started on a data directory that this release had written. Before the first checkpoint, it logged `local data is damaged: proposal
cannot be decoded`, entered recovery, held elections and recommended `cluster recover`. After a checkpoint it stayed at `the node is starting`.
No commit was lost in three runs, but an operator who goes back by mistake got no clear error and harmful advice.

## Cause

The bytes of a log segment had not changed, so its version stayed 3. Only the commands inside its proposals were new. 0.1.0 and f550863 refused
the directory by chance, because the segment had changed for other reasons.

## Fix

The segment has version 4. A log of an older version continues in a new segment at its first append, so every entry of this release lies behind that header.

## Attempts that failed

None. A higher version of the proposal record would have been noticed only when the entry is applied, after the old node has voted and written to the log.
A checkpoint at the first start would have left a window, and gives no exit either.

## Cost

One new segment at the upgrade. A node that has only voted can no longer go back.

## Tests

`release/earlier_release_refuses_newer_files`, which fails without the change.
