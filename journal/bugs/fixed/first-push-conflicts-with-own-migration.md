# The first push conflicted with its author's own `DROP TABLE`

## Who found it

The tester of the clients, a model.

## How it showed

`migration/first_push_conflicts_with_own_drop_table`: a user without a remote filled a staging table, dropped it and committed. The first
push created the database and then failed with a `migration` conflict, so a new clone had no rows.

## Cause

Changes that are uncommitted at a migration stay writes of the old version, and leave only with their commit, which follows the upgrade.
The remote checks them as a late commit.

## Fix

A clone that has never pulled, and pushes to the empty `main` of its only remote, publishes every migration itself. If the remote has no
commit of another clone, the pull that follows a refusal accepts what those migrations drop.

## Attempts that failed

Pushing those changes before the upgrade was rejected on paper, because an interrupted push would deliver a part of a commit.

## Cost

Such a push adds a resolving commit. The conflict remains if the push is interrupted after an upgrade, and for uncommitted rows that a
later `push --upgrade` drops. `resolve --ours` accepts it.

## Tests

`first_push_has_no_conflict_with_the_migrations_that_it_publishes` in `crates/client/tests/client/sync.rs`, and the script.

## Branches from before the first push

Such a branch lacks the resolving commit, and had the conflict too (`branch_conflicts_with_own_drop_table_after_first_push`, by a model tester). Its first push to an empty
remote branch now accepts the same consequences, if the clone's `main` has the changes that cause them.
