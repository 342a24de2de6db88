# `cluster up` added nodes to a cluster whose creation was interrupted

## Who found it

The independent check of the fixes of operations, by a model, from reading the change of `cluster init`.

## How it showed

In a directory with `node1/` but without `cluster.toml`, `cluster up --nodes 1` succeeded with two nodes. The second was no member. No release has this bug.

## Cause

[`cluster init` adds nodes](cluster-init-overwrites-secrets.md) to such a directory, and recognizes an interrupted first run only by a repeated address. `cluster up` chooses free ports, so it repeats none.

## Fix

`cluster up` creates a cluster only if `node1/` is unused. Otherwise it changes nothing, and asks for an empty directory.

## Cost

None.

## Tests

`storage/cluster_up_adds_nodes_after_interruption`. It removes `cluster.toml`, which is the last file written, in place of a kill.
