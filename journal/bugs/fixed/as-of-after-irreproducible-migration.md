# `--as-of` failed for some commits after an irreproducible migration

## Who found it

The model tester of the operator's tools.

## How it showed

`migration/as_of_fails_after_irreproducible_migration`: a commit that 0.1.0 could read fails with "migration 2 accepts no late write".

## Cause

A revision that is not the end of a log entry is merged again from its commits. One of them is a late commit, which must pass the migration.

## Fix

The rows of that revision were never stored on the remote, and only the compiler of 0.1.0 computes those that the late commit affects. The bug was first left open for that
reason, but the script's query read another table. A read now takes a graft for that commit, and refuses only the tables that it can have reached, or that the migration changed.
The version control tables are absent there, because their hashes would describe a state that never existed. `switch` and `reset` still refuse such a revision.

## Attempts that failed

None was built.

## Cost

The affected tables stay unreadable at that revision. If the migration is now refused, its data flow is unknown, so that is every table.

## Tests

The script.
