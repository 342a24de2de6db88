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
| The collector removes the segments only after the next write, and otherwise leaves them to the next collection | The third fix. It took a [restore](collector-removes-restored-segments.md) for a write, and dead segments still vanished under a copy |
| **The next write removes the segments, if nothing was restored** | [Kept](../../decisions/background-collection-only-adds.md). It is the second option with the evidence that this lacked |

## Tests

`copy_that_starts_when_a_write_exits_is_whole_however_long_it_takes` in `crates/cli/tests/cli/maintenance.rs` lists the files when a write exits, and requires every one
of them after the collector has exited. For a time that test had waited only 300 ms and let files vanish. `clone/slow_copy_beside_automatic_gc_lacks_data`,
`clone/listed_copy_beside_automatic_gc_lacks_data` and the script above show the same with `tar`.
