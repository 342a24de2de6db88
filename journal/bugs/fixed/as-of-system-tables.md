# The version control tables ignored `--as-of`

## Who found it

The tester of the clients, a model.

## How it showed

`sql/as_of_system_tables_show_current_state`: one query returned old rows beside the current root hash and log.

## Cause

The tables were given the clone's workspace.

## Fix

The status, a row's history and the log without an argument get a copy whose head is the revision.

## Attempts that failed

Giving that copy to all tables made the name of the current branch mean the revision. A model tester found that
(`as_of_redefines_current_branch_name`).

## Cost

None.

## Tests

The script and `version_control_tables_describe_the_revision_that_is_read`.
