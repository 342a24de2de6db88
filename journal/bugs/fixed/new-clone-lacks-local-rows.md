# A new clone lacked the rows of local statements

## Who found it

The model that [made new clones run them](new-clone-skips-local-statements.md) left these as limits. The tester of the
operator's tools, a model, reproduced the first.

## How it showed

- `migration/killed_clone_lacks_local_rows`: a `clone` that was killed late left a valid clone with empty local tables.
- `migration/clone_after_retirement_lacks_local_rows`: after a retirement, a statement that reads a synced table inserted nothing.
  If it failed on those empty tables, every local table was emptied.

## Cause

The local rows were a second write of the state. A retired version counted as empty, and the fallback for a failure knew no statements.

## Fix

The first state file names the local tables. Without the previous version, a step reads the oldest live one, projected to its input
schema, if no migration since has changed the table's key or a column that it reads. A failing data statement is skipped alone, and a
failing constraint empties only its table and that table's children.

One case has no fix. If a migration dropped or overwrote the values that the statement reads, the retirement has deleted their last
copy. Refusing the clone would make the database impossible to clone, so `clone` names the statement in a warning.

## Attempts that failed

None.

## Cost

The projection copies each table that such a step reads. A clone with local rows syncs its store once more and its state once less.
Neither was timed.

## Tests

`a_local_statement_reads_a_live_version_if_its_previous_one_is_retired` and `a_local_statement_that_lacks_its_input_leaves_the_other_local_rows`
in `client/tests/client/migrations/local_tables.rs`, and `interrupted_clone_is_absent_or_has_the_rows_of_its_local_statements` in `crashes/mod.rs`.
