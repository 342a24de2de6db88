# Pulls at the limit of a tail all compacted it

## Who found it

The independent check of limits, by a model.

## How it showed

`storage/pulls_at_tail_limit_compact_together`: 41 minutes after a daemon had died, four to six of six concurrent pulls ran the same compaction.

## Cause

The pull that compacts holds the mirror's writer lock. Its waiters allow 500 ms and 1 ms for each entry, so another one replaced it every 500 ms.

## Fix

The writer has a heartbeat while it compacts, and so have background compactions and compositions, whose timeouts were estimates too. The heartbeat is a second polled lock that the holder takes and releases in turn.
It needs no disk space and leaves no file.

## Attempts that failed

The report suggested publishing the tail first, and compacting under the compaction's lock. That was rejected on paper: the waiting pulls would return a tail beyond its limit, and each killed compaction would let it grow.

## Cost

A compaction starts one more thread. A holder that is paused in a compaction is replaced after at least 3 s.

## Tests

The script, and `holder_has_stalled_only_without_a_recent_heartbeat`.
