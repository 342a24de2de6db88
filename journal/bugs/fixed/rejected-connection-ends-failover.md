# One node's certificate, or an old leader hint, failed the whole call

## Who found it

The guards report and the leads report, by models.

## How it showed

`remote/expired_certificate_stops_failover`: 7 of 30 clones failed while one of three certificates had expired.
`clone/stale_leader_hint_blocks_clone`: every command failed after a removed leader's address was given to another
cluster.

## Cause

Every transport error other than `unavailable` ended the call.

## Fix

After a TLS error, or any refusal by an address that the URL does not list, the client tries the other nodes. It reports
that error only if no listed node answers.

## Attempts that failed

None.

## Cost

A wrong certificate authority is reported after one attempt on each node.

## Tests

`node_that_rejects_the_connection_does_not_end_the_call` in `crates/server/tests/remote/failover.rs`.
