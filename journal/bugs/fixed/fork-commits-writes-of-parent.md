# `COMMIT` on a forked reader stored its parent's writes

## Who found it

The tester of the clients and connectors, a model.

## How it showed

After `Connection::fork_reader`, `COMMIT` on the read-only connection made half of a transfer durable, although the parent rolled back.

## Cause

A fork has its parent's snapshot and edits. Only a comment kept it from being committed.

## Fix

Committing a fork stores nothing.

## Attempts that failed

None.

## Cost

None.

## Tests

`commit_of_a_forked_reader_stores_nothing`.
