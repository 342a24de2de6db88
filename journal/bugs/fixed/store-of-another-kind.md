# `backup`, `clone --store` and `gc` destroyed another kind of store

## Who found it

The guards, operator and leads reports, by models.

## How it showed

`remote/backup_beside_shared_store_is_collected`, `remote/backup_into_node_directory_deletes_databases` and both forms
of `remote/clone_store_collects_backup_or_node`. Each command accepted a path with a store of another owner. The next
collection then deleted the backup or the node's other databases.

## Cause

A store did not record its owner, and each collector keeps only the roots that its own kind of owner has. A backup's
root is in the file beside its store, and a node's roots are in its Raft log.

## Fix

Nodes and backups put a mark in their stores. `backup`, `init --store`, `clone --store` and a starting node refuse a
store of another kind before they write anything. A store without a mark is recognized by what earlier releases left: an
inventory or a Raft log for a node, a manifest for a backup, and pins or references for clones. Symbolic links are
followed.

A store that an earlier release has already let two kinds use counts as the node's or the backup's. Its clones keep
working, but `gc` is refused there, so their work can be pushed and nothing is deleted.

## Attempts that failed

None.

## Cost

A few file lookups when a clone is created or collected; not measured. No format version changed, since earlier releases
ignore the marks. A store of an earlier release that was moved away from its manifest is not recognized. A backup that
was written into a node's directory before this fix is not protected from that node.

## Tests

`crates/cli/tests/cli/store_kinds.rs`, on the archives of both earlier releases.
