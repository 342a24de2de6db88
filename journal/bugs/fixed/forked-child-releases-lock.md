# A forked child released its parent's lock

## Who found it

The independent check of the clients, by a model.

## How it showed

A Python process forked during a transaction, and the child exited. Another process then committed, and the parent's `commit()` erased that confirmed commit.

## Cause

The lock belongs to an open file description, which a child shares. The child's destructor unlocked it. The state file then trusted the lock, and wrote the successor of a state that was no longer the newest.

## Fix

A lock is released only by the process that took it. Independently, every write of a state file first reads its marker, and fails if that names a later or another state than the one that was read.

## Attempts that failed

None.

## Cost

One `getpid` for taking and one for releasing a lock, and one `pread` of 512 bytes for each write of a state. No further `fdatasync`.

## Tests

`clone/forked_child_releases_lock_of_parent`, and `state_that_another_writer_has_replaced_is_not_written_again` in `crates/store/tests/store/state_file.rs`.
