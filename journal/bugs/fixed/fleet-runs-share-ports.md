# Two concurrent runs of `fleet` chose the same ports

## Who found it

A clean run of CI, in the step `faults-five-voters`.

## How it showed

A node could not listen, because a node of another run had its port.

## Cause

`fleet` took a port if it could bind it, and released it at once. It is free until the node starts, and again whenever a fault stops that node.

## Fix

Each cluster binds the UDP port of the same number for as long as it exists. That excludes other processes and other users, needs no file, and ends with the process.
The scripts could not take that lock, so [a file lock](host-fault-run-shares-ports-with-fleet.md) has since replaced it.

## Attempts that failed

None.

## Cost

One descriptor for each node.

## Tests

`reserved_port_is_not_offered_again_although_nothing_listens_on_it` in `crates/fleet/src/ports.rs`.
