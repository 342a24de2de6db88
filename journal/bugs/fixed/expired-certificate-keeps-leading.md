# A leader with an expired certificate stopped the cluster

## Who found it

The tester of the operator's tools, a model.

## How it showed

Once its followers had restarted, nobody could reach it, but its `/health` stayed 200. A second script showed that one expired certificate ended all retries of `sync` and `watch` while the other nodes restarted.

## Cause

A leader's own connections need no certificate, so it kept its quorum. The client gave up as soon as each node had failed once, and counted a node that was down like one that it had rejected.

## Fix

Each node runs a handshake with itself in memory once a second. If its certificate is outside its period of validity, it is impaired, as with a full disk: it hands over, and its `/health` names the cause. A client ends a call early only if no node was unreachable.

## Attempts that failed

Fixing the client alone did not pass its own script, because the node with the expired certificate then won the election.

## Cost

One handshake a second on each node. With a wrong authority and one node down, a client reports the rejection only after its retry timeout. A firewall that refuses only the leader's new connections is not covered.

## Tests

`remote/leader_with_expired_certificate_stops_cluster` and `remote/expired_certificate_ends_retries_during_restart`.
