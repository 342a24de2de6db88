# The remote published a migration on rows that its author's clone would reject

## Who found it

The migration report and a tester of the migration fixes, both models.

## How it showed

`migration/unpublished_conversion_drops_zeros`: `'01234'`, pushed after the author had applied a conversion to INTEGER,
became 1234. `migration/staged_local_statement_blocks_clones`: a pushed NULL made a local statement fail on every clone.

## Cause

Nodes compile every file as an applied migration, which converts leniently, and they skip local steps.

## Fix

Before the switch to a migration that no branch has published, the leader holds back the branch's pushes, runs the strict
plan on the final head, and runs the local steps with empty local tables. A rejected row fails the upgrade and is named. The
check of local steps ends at the first one that reads an existing local table, whose rows the node cannot know.

## Attempts that failed

None was built. Giving the builders the strict plan was rejected on paper: a node must also replay switches that an earlier
release made.

## Cost

A migration that converts text to a number without `USING` is computed once more on the leader, and local steps that read
synced tables run there once. Pushes to that branch wait meanwhile. It was not timed.

## Tests

`a_switch_fails_for_a_pushed_row_that_the_migration_of_its_author_would_reject` in
`client/tests/client/migrations/publication.rs`.
