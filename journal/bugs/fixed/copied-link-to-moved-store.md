# A copy's collection removed its original's unpushed commits

## Who found it

The model tester of the clients.

## How it showed

The store inside a clone was moved and replaced by a symbolic link. After `cp -a` of the clone, the copy's automatic `gc` destroyed a commit of the original.

## Cause

`cp -a` copies the link, so both clones took one store as their own. Its only pin resolves to the collector's own state file.

## Fix

A copy marks such a store at its first use. No clone collects a marked store through a link, and the error says how to separate the clones. A copy that was never opened cannot be seen, so it is no backup: the manual says to copy with `cp -aL`.

## Attempts that failed

A lease for each clone was rejected on paper, because the original may not have been opened since the move.

## Cost

A clone with such a link that moves to another file system is not collected until its user removes the mark.

## Tests

`store_that_a_clone_and_its_copy_reach_through_a_link_is_not_collected` and `clone/gc_of_copy_with_moved_store_removes_unpushed_commit`.
