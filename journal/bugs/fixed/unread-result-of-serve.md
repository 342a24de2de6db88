# A result that `serve` had sent and its client had not read was lost

## Who found it

The independent test of the fixes of clients, by a model.

## How it showed

A client was killed, or gave up, after `serve` had written the result of a script or a claim to its socket. The next sync reported nothing, and an agent that follows the manual repeated the write.

## Cause

`serve` took a successful write to the socket for the delivery. The protocol has no acknowledgement of a result.

## Fix

TCP resets a connection that is closed with unread data. If that happens within 10 s of a result and before the client's next request, `serve` returns the outcome to the clone, with its ID.
A new connection of the same user waits for that. [The decision](../../decisions/unread-results.md) has the options, and [a result that a proxy or a driver has consumed](../open/unread-result-of-serve.md) stays open.

## Attempts that failed

None was built.

## Cost

A delivered result gains no write. It costs one lookup of the clone's current state, which the connection holds for up to 10 s, and two `setsockopt` calls. An unread one costs one state write. Not timed.
A proxy that resets the connection within those 10 s, although the client has the result, makes the next sync repeat it.

## Tests

clone/unread_result_of_serve_loses_outcome.sh, and `result_is_reported_again_only_if_its_client_closes_without_reading_it` in crates/pgwire/tests/pgwire/commit_modes.rs.
