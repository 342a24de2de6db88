# A child referred to a row that had moved to the key of its parent

## Who found it

The testers of the core and of the fix for key updates, and the model test. All are models.

## How it showed

- `child_of_deleted_row_attaches_to_renamed_row`: one commit deleted the parent, and a later one moved another row to its key.
- `late_key_swap_redirects_child_across_key_conversion`, `late_child_of_copied_table_misses_key_swap`: a migration that changed the
  parent's or the child's key lay between the exchange of keys and the child.

## Cause

The check of references looked only for writes that take a row from a key. It read the writes of both rows under their newest
table and key, and so did not find those of a late commit. A redirect took two rows with one source key as the same row.

## Fix

A concurrent insert by a key update counts too, unless the child's author had a concurrent insert of that key. The check finds the
child's writes through the lineage. A late key update of a source row redirects the references to its copy.

## Attempts that failed

None.

## Cost

After a key update in a referenced table, a late commit compares the bases of its child tables; not measured. Across a migration
that changes the parent's keys, a row that late commits bring back to its key still conflicts.

## Tests

`crates/client/tests/client/former_keys.rs`, `oracle/reference.rs` of the simulation, and the three scripts.
