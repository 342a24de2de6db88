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
| **The collector waits between copying and removing** | Kept |

The collector first makes all its copies durable. A copy of the clone that starts later finds them. One that started earlier needs the old
segments, so the collector waits 3 s, plus the time that the store takes at 20 MiB/s, up to a minute. A copy is promised only while no command writes,
so the next write ends the wait, and a clone that is in use keeps no garbage longer than before. An explicit `gc` ends it too.

## Cost

An idle clone holds both copies of the rewritten records during the wait. If the disk lacks twice their size, the collector removes
segments as it goes, without waiting. A copy that loses the race then lacks chunks, and reading them fails with `missing`. The same holds for
a slower copy, and for a copy of a shared store without `gc` before it.

## Tests

`copy_that_starts_when_a_write_exits_is_whole_although_the_write_started_a_collection` in `crates/cli/tests/cli/maintenance.rs` replaces the test
that required the segments to be gone when the command exits. The script above is unchanged.
