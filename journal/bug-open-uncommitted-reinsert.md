# A concurrent child passes to a row that reuses its parent's key before a commit

## Who found it

The tester of the clients, a model.

## How it showed

`sql/child_attaches_to_uncommitted_reinserted_key`: one transaction adds a grant for a user, while another deletes that user and inserts a
different one with the same key. Both succeed, and the new user has the grant.

## Cause

Between two commits the working set keeps only the net change of a key, which is an update. A merge takes it for one too.

## Fix

None yet. It is detected if a commit lies between the delete and the insert.

## Attempts that failed

None was built. Failing whenever the parent has changed would also fail every comment on an issue that is being edited. The option that is
left is to stash the delete, as `stash_earlier_deletes` does for a reset counter, whenever a referenced table gets a different row under a
deleted key. A table that is emptied and imported again would then conflict with every concurrent write to a changed row.

## Cost

None.

## Tests

The script, which is an expected failure.
