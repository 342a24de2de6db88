# With `commit_mode = remote`, a message or a pipeline was no transaction

## Who found it

The tester of the clients, a model.

## How it showed

`debit; credit` in one message returned only the credit's error, and the debit stayed on the remote. `DELETE ...; ROLLBACK` deleted, and so did a write after `SET TRANSACTION READ ONLY`. A failed `executemany` left some of its rows.

## Cause

In that mode the server began no implicit transaction, and the leader committed each statement by itself.

## Fix

Where that differs from one transaction, the request gets its implicit transaction, which refuses the write with `55000` before anything changes. In a message, that is a write before another write, a `ROLLBACK` or a `BEGIN`.
In a pipeline, it is a write that neither `Sync` nor `Flush` follows.

## Attempts that failed

None was built. Refusing every write that `Sync` does not follow would refuse drivers that send `Flush` and wait for the result. Such a write therefore runs, and a later write or `ROLLBACK` of its request fails
with the error that says that something was committed. Sending all statements as one script would be a new feature, and a pipeline's end is not known in advance.

## Cost

`executemany` with several rows is refused in that mode. It needs one statement for each row, or the mode `claim`.

## Tests

`remote/remote_mode_message_is_not_atomic`, `remote_mode_ignores_rollback` and `remote_mode_pipeline_is_atomic`.
