# A node did not recognize its own witness

## Who found it

A tester of the remote's fixes and a tester of the operator's tools, both models.

## How it showed

`remote/listen_address_invalidates_witness` and `remote/config_path_spelling_invalidates_witness`. A restarted process
waited for a voter that was down, after `listen_address` was set or `--config` named the file through `..`.

## Cause

The witness's name included the text of `listen_address`, and its owner was the text of the data directory's path.

## Fix

The name is that of release f550863 again. Only a node that listens on another port than that of its address, and whose
data directory does not own that file, has a separate one. The witness records both the given and the canonical path,
and either identifies the owner. The given path is kept so that a symbolic link which now points to an older copy still
shows as a rollback.

## Attempts that failed

None was built. A name for each data directory would leave a valid witness behind when a sole voter moves to another
directory.

## Cost

The unreleased version 3 of the witness has one more field. A node that has a separate file asks its peers once after
its port changes.

## Tests

`node_keeps_its_witness_under_another_listen_address_or_spelling_of_its_directory` in
`crates/server/src/witness_file.rs`.
