# A key update in `resolve --sql` merged as plain writes

## Who found it

The tester of the core, a model.

## How it showed

`key_update_of_sql_resolution_redirects_writes`: a user kept two rows with one key by moving one of them. A concurrent increment and a
new child then reached the other row.

## Cause

The resolution recorded only the net changes of its statements, all with the kind of a resolving write.

## Fix

Its writes to the former and the new keys get the kinds that they have in a commit. They still supersede both sides, from which the
resolution descends. They have no original key, because the parts of a long resolution repeat them.

## Attempts that failed

None.

## Cost

Two branches that resolve a conflict with the same key update now conflict, as two equal key updates do.

## Tests

`crates/client/tests/client/former_keys.rs` and the script.
