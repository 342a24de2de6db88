# `serve` confirmed commits that it wrote to a deleted store

## Who found it

The tester of the clients, a model.

## How it showed

The store inside a clone was moved to another file system while `serve` was idle, and a symbolic link was left, as the manual says. The next large
commit was confirmed, and its chunks were missing afterwards.

## Cause

A handle noticed only the replacement of a shared store. It kept appending to the deleted segment of its own one.

## Fix

Whenever a handle revalidates its files, it also checks that its own store still has the control file that it opened, and reopens the stores otherwise.

## Attempts that failed

None.

## Cost

Two more `stat` calls for each revalidation. Speed was not measured. A move during a write is still not supported.

## Tests

`open_handle_writes_to_the_moved_store_of_its_clone` in crates/client/tests/client/copies.rs, and the script clone/serve_writes_to_moved_own_store.sh.
