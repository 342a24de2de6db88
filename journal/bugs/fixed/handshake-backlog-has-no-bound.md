# Timed-out handshakes kept their sockets during an overload

## Who found it

The code review, by a model. It was read, and not seen on a running node.

## How it showed

The backlog of TLS handshakes is served newest first. A connection that timed out returned its permit, but its job kept the socket, so `max_connection_count` did not bound a node's descriptors while the overload lasted.

## Cause

The job had no owner after its connection's task had ended.

## Fix

The task holds a handle that removes the job when it is dropped.

## Attempts that failed

None.

## Cost

An ordered map instead of a vector.

## Tests

`abandoned_handshake_leaves_the_backlog_and_closes_its_socket` in `crates/transport/src/handshake.rs`. The test beside it restores the bound on threads, which an earlier change had dropped.
