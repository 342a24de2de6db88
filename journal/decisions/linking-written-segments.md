# Keeping a write that overlaps a move of the store

## The problem

`mv` across file systems copies all files and then deletes the originals. [A commit in between was lost](../bugs/fixed/store-moved-during-write.md).
The fix may add no sync to a commit.

## Options

Only the last one was built.

| Option | Defect |
|---|---|
| Refuse the write | Until the commit returns, a mover looks like a backup, beside which a write must succeed |
| Write to a new segment | The mover deletes the whole directory |
| Write a second copy outside the store | It doubles the bytes of each write, and needs a collector of its own |
| Link every segment | A copy without hard links would double the downloads and migration results too, which can be fetched or computed again |
| Restore from a link whenever a segment is absent | The mover's own deletion would race with the restoration, and each command would examine every link |
| Link the segments that receive the clone's own work | See below |

## The design

The handle through which a clone writes its own work links each segment in which it puts or confirms a chunk. The link is a file in the clone's directory, so
no further directory needs an owner or a mode. Its name has a hash of the inode number and birth time of `segments/`, so one listing and one `stat` show whether
the store is a copy. The link is not synced: only a power loss during a move can lose a link that is needed.

For a copy, the clone compares each linked index with the copy's, puts the records that the store lacks, syncs, and removes the link. Chunks are addressed by
their contents, so this is also harmless after a restore from an older copy. A collection first requires it to succeed, because it would take the descendants of
absent chunks for garbage.

A collection removes a link with its segment, and links its own output if it copies records out of a linked segment. A new link removes those whose segments
have not changed for a day.

## What remains

- A download or a migration result that overlaps a move has no link. `verify --repair` downloads it again.
- [No link crosses file systems](../bugs/open/store-deleted-during-write.md).
- A collector of an earlier release, or of a clone that reaches the store by another path, leaves the link, which keeps its space until it expires.
