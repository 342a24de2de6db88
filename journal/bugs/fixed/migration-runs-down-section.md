# A migration ran the Down section of a goose file

## Who found it

A model tester.

## How it showed

`migration/migration_runs_down_section`: the Up section renamed a state and the Down section renamed it back, which also changed the rows that had the new state before.

## Cause

goose, dbmate and sql-migrate mark their sections with comments, and a migration ignores comments.

## Fix

A new file is refused if a statement follows a Down marker. So is a statement before an Up annotation, which sql-migrate skips, goose's `ENVSUB ON`, and a lone
`*.down.sql` file. Beside another file of its number, an undo file is ignored. The markers of goose come from its reference, and those of sql-migrate and dbmate from
their parsers. Those of MyBatis, Play and node-pg-migrate were written from memory. A published file compiles under the rules for applied migrations, and keeps its result.

## Attempts that failed

Applying only the Up section was rejected on paper. The chain hash ignores comments, so a published file and a new one with the same hash would need different results,
and the file would have to be rewritten before it is hashed, unless the remote has it already. A refusal can also match markers generously: a false match costs
an edit, whereas a false match of a section that is skipped would drop statements silently.

## Cost

A user deletes the Down sections once. A heading such as `-- Rollback` above ordinary statements is refused too, unless it is at the top of the file.

## Tests

The script, and four tests in `crates/migrate/tests/migrate/files.rs`.
