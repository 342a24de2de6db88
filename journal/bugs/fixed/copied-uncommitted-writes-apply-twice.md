# Uncommitted writes of a restored clone applied twice

## Who found it

A model that tested backups of clones.

## How it showed

`clone/restored_uncommitted_writes_apply_twice`. A clone was backed up with an uncommitted increment and an insert under `ON DUPLICATE KEEP`. It pushed them,
was restored, and pushed them again. Copies and disk images behave alike, and a repeated insert also restored a deleted row.

## Cause

Only commits had an identity. Two commits of the same uncommitted changes looked like two clones that did the same thing.

## Options

| Option | Outcome |
|---|---|
| Refuse to commit inherited changes in a detected copy | Rejected on paper. A reboot looks like a disk image, a memory snapshot is not detected, and the original may have discarded the changes |
| Keep each transaction as a stashed commit | Rejected on paper. Uncommitted changes would no longer reduce to their net effect |
| **Give saved edits a random ID, and treat it as a [replaced commit](commit-applies-twice-after-reset.md)** | Built |

## Fix

The commit of saved edits names their ID. The write index records it twice: alone, and hashed with the commit's writes. A second commit with the
same ID is left out silently if the first has each of its writes. Otherwise the sync fails once and keeps that commit on a branch.

A copy that detects itself stashes the inherited edits at its first use. Its own writes then form a separate commit, which is always delivered.
Edits that an earlier release saved derive their ID from the clone's ID and their hash.

## Attempts that failed

Assignments and deletes merge as one anyway, so a commit with only those names no ID. That was first decided at the commit alone. Two copies that had
inherited an assignment and then each made an increment were reported as a repetition. A copy now takes a new ID for edits that cannot apply twice.

Only equal commits were at first left out silently. An existing test showed that a restored clone's pull then failed whenever the original had
written any other row before its commit, which is the usual case.

## Cost

A commit of saved inserts or increments has 49 more bytes and two more index records. `sql --commit` on a clean clone has none. If the original extends
the edits and then pushes second, if it writes the same rows again, or if only one of the two pulls a change of the same counter or migrates first, the writes differ and need a manual comparison.

## Tests

The tests of copied uncommitted changes in `crates/client/tests/client/sync/repeated_commits.rs`, and the script.
