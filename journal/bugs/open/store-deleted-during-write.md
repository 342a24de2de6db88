# A store that is moved during a write loses that write

The independent check of the client host, by a model, reproduced this with the steps of `mv` across file systems: the mover copies a segment, a commit is
appended to the original and confirmed, and the mover deletes the original. Reads then fail with `missing`. The script is `storage/store_moved_during_write_loses_commit`.

## Why it stays

Until the commit has returned, the mover has only read files. A backup does the same, and the write must succeed beside a backup. Afterwards the mover deletes
the only file with the write, while no process of this program runs. Writing to a new file does not help, because `mv` removes the whole source directory. Only a
second copy outside the store would, and that would double every write and be lost in the same way when the whole clone is moved. No fix was tried in code.
