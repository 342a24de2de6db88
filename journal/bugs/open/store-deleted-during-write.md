# A store that is moved during a write loses that write

The independent check of the client host, by a model, reproduced this with the steps of `mv` across file systems: the mover copies a segment, a commit is
appended to the original and confirmed, and the mover deletes the original. Reads then fail with `missing`. The script is `storage/store_moved_during_write_loses_commit`.

## Cause

Until the commit has returned, the mover has only read files. A backup does the same, and the write must succeed beside a backup. Afterwards the mover deletes
the only file with the write, while no process of this program runs. Writing to a new file does not help, because `mv` removes the whole source directory.

## The attempt with hard links

The commit "Keep a commit that overlaps a move of the store" has the code, its tests and its design notes, and the next commit reverts it. A clone kept a hard
link beside its store to each segment with its own recent work. When it found its store to be a copy, it added the records that only the linked originals had.
That needs no sync and no second copy. The script passed, also with bulk writes and a collection during the move in tests of the store.

It was reverted because these results came too late to correct and test again:

| Result | Likely remedy |
|---|---|
| `small_commit_and_its_sync_make_few_file_operations` counted 151 operations for a sync, and allows 150. Each put made a `stat` and a `link` | Keep the directory's ID in the view, and link no pulled entry |
| `old_version_is_collected_when_the_last_clone_leaves_it` failed. Its measure counts each name of a file, as a copy without hard links would | Probably a collection had linked its whole output, which it did if any victim had a link. Copy the records of linked victims to segments of their own |
| `failed_repair_does_not_ask_for_a_repair` failed | Not examined |
| `storage/verify_reports_loss_after_power_loss` kills at the second `unlink`, which no longer was a segment's | The commit has a version that counts only segments |

Most tests of the client, and those of the fleet and the drivers, were not run with it.

A link cannot cross file systems, so a store that was moved before stays unprotected; the commit has a script for that. No link helps if the whole clone is
moved during a write, because the mover deletes the links too.
