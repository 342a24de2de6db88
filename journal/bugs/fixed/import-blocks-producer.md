# An import from a pipe blocked its producer

## Who found it

The tester of the clients, a model.

## How it showed

`sql/import_from_pipe_blocks_its_producer`: `sql "DELETE ... RETURNING *" | import` on one clone waited for the lock timeout.

## Cause

The import took the clone's lock before it read its input.

## Fix

The command copies any input that is not a regular file to a temporary file first.

## Attempts that failed

None were built. Waiting for the first byte is not enough, because the producer commits after its last row.

## Cost

Disk space for the piped input, and no overlap of producer and import. It was not timed.

## Tests

The script and `import_from_a_pipe_blocks_no_writer`.
