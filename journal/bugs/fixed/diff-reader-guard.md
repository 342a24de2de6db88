# A paused reader of a diff blocked garbage collection

## Who found it

The tester of the clients and connectors, a model.

## How it showed

`diff_reader_blocks_garbage_collection`.

## Cause

The iterator kept the store's write guards for its whole life.

## Fix

It keeps them only if it has upgraded one side to another version. Otherwise it reads as a query of a revision does.

## Attempts that failed

None.

## Cost

A paused diff between two schema versions, or a paused `show`, still delays a collection.

## Tests

`paused_reader_of_a_diff_delays_no_collection` in the client crate.
