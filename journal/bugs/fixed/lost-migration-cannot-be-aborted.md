# `migrate abort` refused a migration that a restore had lost

## Who found it

The operator report, by a model.

## How it showed

`remote/lost_migration_cannot_be_aborted`: after another migration had taken the number, every hint named `migrate abort`, which
said that the migration was published.

## Cause

The abort trusted the clone's record of the published version, and the clone no longer held the previous version's rows.

## Fix

The abort asks the remote. If that lacks the migration, the clone downloads the last common state and merges the lost entries into
it as its own work. If no remote branch has the version since a restore, the abort copies other clones' commits too. Each copy
names its original, so it applies once.

## Attempts that failed

The first version kept all acknowledged commits on a branch that nothing could merge. In the second, two lost migrations made the
copies of two clones differ, because a copy of a copy kept the digest of the newer version.

## Cost

An abort of a published migration makes one request before it is refused. A clone whose log does not reach back to the backup is
still refused, with a hint: no state of the remote has both its parents and the older version.

## Tests

`lost_migrations_are_aborted_and_their_commits_follow_the_one_that_replaces_them` in `crates/client/tests/client/backups.rs`.
