# A result of `serve` is lost if it vanishes without a reset

## Who found it
The independent test of the fixes of clients, by a model.

## How it shows
The connection ends after `serve` has written the result of a script or a claim to its socket, and before the program has it. The next sync reports nothing, and an agent that follows the manual
repeats the write. `clone/buffered_result_of_serve_loses_outcome` shows it. An agent that looks for its own rows, as the manual's agent for Node does, is safe.

## Cause
`serve` [notices a socket that is closed with unread data](../fixed/unread-result-of-serve.md). That evidence is missing if a proxy or the driver has consumed the result,
if the client's host is silent, or if the socket is closed more than 10 s later.

## What is left
No change of the server alone is complete. In one history, a proxy consumes the reply to a write and loses it. In another, the client reads that reply and sends the same statement again, which the proxy loses.
If the connection then ends, the server has seen the same packets in both, and the client has one unanswered write in both. Its next sync must report the write in the first history,
and must not in the second. Only an ID that the client knows for each write tells them apart, which needs a new setting and a change of each agent.
