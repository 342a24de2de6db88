# `serve` closed the connection after a write whose result it could not buffer

## Who found it

The tester of the clients and connectors, a model, as a lead without a script.

## How it showed

With an unusable `TMPDIR`, `UPDATE ... RETURNING` was applied and the client got `08006`.

## Cause

An error of the temporary file was taken for one of the socket.

## Fix

It is `08007` for a statement that commits by itself, and fails the transaction otherwise. The connection stays open.

## Attempts that failed

None.

## Cost

None.

## Tests

`a_result_that_cannot_be_buffered_leaves_its_write_in_doubt` in the cli crate.
