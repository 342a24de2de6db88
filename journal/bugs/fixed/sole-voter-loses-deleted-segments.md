# A sole voter lost the segments that were deleted while it ran

## Who found it

CI, in which `running_sole_voter_rewrites_files_that_were_deleted` failed once. In a loop it failed about 4 times in 348.

## How it showed

After the deletion of its segments, a node reported repaired chunks and a finished scrub. After a restart it failed with "chunk is missing".

## Cause

The loss was real. A routine scrub that overlapped the deletion repaired only the chunks that it had yet to read, and then counted as complete. Only a
poll, every 0.5 to 1.5 s, requested the full scrub. That poll also removed the inventory, after which checkpoints succeeded on an incomplete store. A stop before
the end of the second scrub closed the only copy.

A run with the deletion placed 25 chunks before the end of a routine scrub of 1,326 showed it on the unchanged server: 25 repaired chunks, one complete scrub,
and the same error after the restart. The failure of the test itself was not observed again: in 400 traced runs on a loaded machine, the routine scrub always
ended before the deletion, the test always passed, and no collection started.

Reading the collector showed a second way to lose data. It takes an absent chunk for one of another store, so without the inventory it removed the surviving
descendants of a deleted segment.

## Fix

The node copies each deleted segment back from its descriptor, while the inventory still reports the loss and so stops checkpoints and collections. It does so at
the poll, at the start and the end of a scrub, and when it shuts down. A scrub follows. A collection fails if it would mark without a listed segment. If a file
cannot be restored, as after a truncation, the inventory is removed as before, and no collection runs until a scrub has ended.
A later fix covers [the segments that the inventory does not list](unlisted-segments-are-not-restored.md), and retries a failed restoration.

A request for a scrub at the end of the routine one would have satisfied the test, but left the checkpoints, the collector and the stop as they were.

## Cost

A restoration copies dead records too, needs the space of one segment, and delays a shutdown. A collection reads the inventory once more. It was not timed.
A sole voter that is killed before the restoration ends still loses the deleted files.

## Tests

`storage/sole_voter_stops_after_deletion` fails with the previous server. `sole_voter_that_stops_right_after_a_deletion_keeps_its_data` and
`checkpoint_after_a_deletion_survives_a_crash` depend on no timing. The last two tests in crates/store/tests/store/inventory.rs cover the restoration, also at each
step of a collection. The original test is unchanged, and passed 400 of 400 runs, 8 at a time.
