# `cluster init` overwrote the authority's key, and the key of the first node

## Who found it

Two testers of the operator's tools, both models.

## How it showed

- In a directory with exactly the four files that the manual lists for adding a node, the command generated another cluster and truncated all four. The only copy of `ca.key` was gone.
- If `node1/config.toml` had absolute paths, the new node's key and certificate were written over those of node 1.

## Cause

The command recognized a cluster only by `cluster.toml`, copied the first node's paths, and opened every secret with `truncate`.

## Fix

Secrets are created with `create_new`, and every path is checked before the first write. The manual's four files now suffice: without `cluster.toml`, the known nodes are the first voters of `node1/config.toml`.
A new node gets the default paths and listen address, and only the first node's other settings. The report omits the nodes and the token that have left the directory.

## Attempts that failed

`create_new` alone would have turned the second case into a refusal to add any node. Taking every directory with `node1/config.toml` for a complete cluster would have hidden an interrupted first run,
so that is refused if the command names one of the first voters.

## Cost

An interrupted first run must be repeated in an empty directory. A new node no longer inherits `data_directory`, `witness_file` or `listen_address`.

## Tests

`storage/cluster_init_overwrites_authority_key`, which now also requires the new node's files, and `remote/cluster_init_overwrites_key_of_first_node`.
