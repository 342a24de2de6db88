# A compaction that did not fit left the disk full

## Who found it

The independent check of hosts, by a model.

## How it showed

`storage/failed_compaction_fills_disk`: a commit of 4 MB failed on a disk that had 12 MB free before the daemon's compaction.

## Cause

A compaction wrote until the disk was full, kept what it had written, and started again every 5 s.

## Fix

A background compaction stops while 256 MiB, or half of what was free at its start, remains. A bulk writer that is dropped truncates the records that it has not indexed, so every failed bulk write returns that space.
The daemon tries again after 5 minutes, or once the free space has grown by half.

## Attempts that failed

An estimate in advance was rejected on paper. An edit costs a whole leaf if its key is random and almost nothing if it is appended, so an estimate would refuse compactions that fit.

## Cost

One `statfs` for each MiB. On a nearly full disk the tail stays unverified for longer, up to the limit at which a pull compacts it.
Segments that a failed compaction has filled, from 64 MiB on, stay until the next collection.

## Tests

The script.
