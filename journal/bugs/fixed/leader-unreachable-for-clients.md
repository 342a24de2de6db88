# A leader that only the nodes could reach stopped all pushes

## Who found it

It was entry K37 of the journal report, by a model, and an open fault of the previous round.

## How it showed

`leader_unreachable_for_clients`. Both followers kept redirecting the client to a leader that it could not connect to.

## Cause

Only the leader takes pushes, and followers did not pass them on.

## Fix

If a follower still names the leader one second after the client's first failure to reach it, the client sends its
requests through that follower. The leader authorizes them as usual.

## Attempts that failed

None was built. Letting a client ask for an election was rejected: two clients with different views of the network would
move the leadership back and forth.

## Cost

A command in that state takes over a second. The protocol has one more request.

## Tests

`follower_relays_a_push_to_the_leader` in `crates/server/tests/remote/failover.rs`,
`leader_that_only_its_peers_reach_is_called_through_one_of_them` in `crates/protocol/src/client/router.rs`, and the
script.
