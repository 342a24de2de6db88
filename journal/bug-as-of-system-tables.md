# The version control tables ignored `--as-of`

## Who found it

The tester of the clients, a model.

## How it showed

`sql/as_of_system_tables_show_current_state`: one query returned old rows beside the current root hash and log.

## Cause

The tables were given the clone's workspace.

## Fix

They get a copy whose head is the revision.

## Attempts that failed

None.

## Cost

Under `--as-of`, `HEAD` in their arguments now means that revision.

## Tests

The script and `version_control_tables_describe_the_revision_that_is_read`.
