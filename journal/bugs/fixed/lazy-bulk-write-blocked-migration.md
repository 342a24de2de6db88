# A bulk write kept a lazy clone at a retired version

## Who found it

The tester of the core, a model.

## How it showed

After a forced retirement and the expiry of the root, each `sync --migrate` failed with `in_doubt`, and the commit's rows could not be printed.

## Cause

The trees of a bulk write share chunks with the remote's, and the clone retained none of those. It relied on a rebuild of the root, which no node makes for a retired version.
The push also uploaded the trees before the remote could report the retirement.

## Fix

A transaction or a commit with a bulk write retains the chunks that listing its rows reads. Before it pushes such a commit, a lazy clone asks for the first live
version. If the commit is older, the clone settles its pushes in doubt and continues as after the remote's refusal.

## Attempts that failed

None. A clone that an earlier release left in this state migrates now, but lacks the chunks to print the rows.

## Cost

Until the commit is pulled, the clone's store holds the leaves that it replaces. An uncommitted bulk transaction builds the trees of its commit once more.
A push of a bulk write makes one more request. It was not timed.

## Tests

migration/lazy_bulk_commit_of_retired_version_blocks_migration.sh and migration/lazy_bulk_edits_of_retired_version_are_kept.sh.
