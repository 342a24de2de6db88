# A removed or diverged node answered waiting pulls

## Who found it

The guards report, by a model.

## How it showed

`remote/revoked_token_fetches_from_removed_node` and `remote/diverged_node_serves_fetch_daemon`. `fetch --follow`
received rows with a revoked token, and entries of an abandoned history.

## Cause

A waiting pull that found entries skipped the read barrier, and was authorized against the same old state.

## Fix

It passes the barrier like every other read.

## Attempts that failed

None.

## Cost

One round trip to the leader for each reply to a fetch daemon, shared by concurrent requests; not measured.

## Tests

`node_without_a_leader_answers_no_waiting_pull` in `crates/server/tests/remote/failover.rs`.
