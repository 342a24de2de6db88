# The shell dropped lines that arrived together

## Who found it

The tester of the clients and connectors, a model.

## How it showed

`shell_drops_typed_ahead_lines`. Half of a transfer was committed.

## Cause

rustyline discards its read buffer after each line unless it is built with `buffer-redux`.

## Fix

That feature is enabled.

## Attempts that failed

None.

## Cost

One more dependency.

## Tests

`the_shell_runs_each_of_the_lines_that_arrive_together` in the cli crate.
