# A copy of a clone raced with the automatic collection

## Who found it

The clone report, by a model.

## How it showed

`clone/copy_races_with_automatic_gc`: a copy that starts right after a command lacks segments.

## Cause

The automatic collection outlived the command that started it, and removed segments while they were copied. A copy breaks only if it
has listed the directory, or read the collector's new segment, before that segment was complete, and reaches an old segment after its removal.

## Options

| Option | Outcome |
|---|---|
| The command waits until the collector has finished with the clone's directory | The first fix. A rekey of 5 million events took 15 s instead of 3 s, and one of 50 million 158 s |
| The next command removes the segments | Rejected without code. It needs a stored list of files to delete, which a restore in place can combine with an older state that needs them |
| No wait, and a copy that lacks data fails with `missing` | Rejected: the backup is useless, and its owner finds out at the restore |
| The collector waits between copying and removing, for 3 s plus the time that the store takes at 20 MiB/s | The second fix. A slower copy still lacked data, and so did any copy on a disk without room for all of the collector's copies |
| **The collector removes the segments only after the next write, and otherwise leaves them to the next collection** | Kept |

The collector first makes its copies durable. A copy of the clone that starts later finds them. One that started earlier needs the old segments, but is promised only
while no command writes. The collector therefore waits for a write, or for an explicit `gc`, up to a minute. If none comes, it leaves the segments and makes a collection due, which the
next write to the store starts. A file names them, but only to make that collection mark the copies instead. It removes what it finds dead, so a stale file is harmless, unlike the list of the second option.

That collection copies nothing, or else a clone that is written every few minutes would collect after each write.

## Cost

An idle clone holds both copies of the rewritten records until a write that does not fit in its state file, or `gc`, and the store is then marked a second time. On a disk with little space, the copies of one
batch take about half of it, or one segment's live records if those are more. A shared store is not covered: run `gc` before copying it.

## Tests

`copy_that_starts_when_a_write_exits_is_whole_although_the_write_started_a_collection` in `crates/cli/tests/cli/maintenance.rs` replaces the test
that required the segments to be gone when the command exits. The script above is unchanged.
`clone/listed_copy_beside_automatic_gc_lacks_data` and `copy_that_outlasts_the_automatic_collection_is_whole` read the files only after the collector has exited.
