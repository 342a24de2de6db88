# A concurrent fetch defeated a repair

## Who found it

The independent check of the client host, by a model.

## How it showed

`verify --repair` said that the clone cannot be repaired, although a second repair succeeded.

## Cause

The repair removed the mirrors. A writer that had read a damaged one published its successor, which the repair took for complete.

## Fix

A repair writes a new epoch to a file. A writer reads it before any mirror, and publishes nothing once it has changed. A writer can still be paused between that check
and its write, so a repair that fails and then finds a damaged reference starts again, up to three times.

A lock around each publication was rejected, because a paused writer would block every pull and the repair.

## Cost

A pull opens one more file, which is usually absent, and so does each publication. A failed repair reads the store once more.

## Tests

`storage/concurrent_fetch_defeats_repair`.
