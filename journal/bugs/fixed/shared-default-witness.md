# A copy of a node overwrote the node's witness

## Who found it

The operator report had it as a lead, and the leads report reproduced it. Both are by models.

## How it showed

`remote/recovered_copy_overwrites_node_witness`. After a copy ran on the node's host, as the manual describes for
diverged nodes, a restart of the real node waited for a voter that was down.

## Cause

The default path of the witness depended only on the cluster ID and the address, which the copy shares.

## Fix

The path also depends on the port of `listen_address`, which must differ for a copy on the same host.

## Attempts that failed

None.

## Cost

The first version made every node with `listen_address` [lose its witness](witness-depends-on-spelling.md).

## Tests

`copy_on_another_port_has_its_own_witness` in `crates/server/src/witness_file.rs`.
