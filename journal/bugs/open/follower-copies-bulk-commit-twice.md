# A slow follower copies a bulk commit twice

## Who found it

The run with [60 million rows on separate machines](../../checks/ten-times-the-fleet-on-separate-machines.md#sixty-million-rows).

## How it showed

After an import of 10.9 GB, one follower's store had 17.8 GB, until its next collection. It happened in one of three runs, and no test shows it.

## Suspected cause

The leader proposes the commit once a quorum has copied its chunks. A slower follower is then still in that copy, and the arrival of the Raft entry starts a second call of `copy_chunks` for the same roots.
Neither sees the other's unindexed segments. I only read this.

## What to try

A copy should wait for a running copy of one of its absent roots. Nothing was tried.
