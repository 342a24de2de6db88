# A result that `serve` has sent and its client has not read is lost

## Who found it
The independent test of the fixes of clients, by a model.

## How it shows
The connection ends after `serve` has written the result of a script or a claim to its socket, because the client is killed or the network
loses the reply. The next sync reports nothing, and an agent that follows the manual repeats the write. `clone/unread_result_of_serve_loses_outcome`
shows it. An agent that looks for its own rows, as the manual's agent for Node does, is safe.

## Cause
`serve` writes the receipt when its write succeeds. The protocol has no acknowledgement of a result.

## Options
None was built.

| Option | Problem |
|---|---|
| Write the receipt at the client's next message | A client whose next write is lost receives the previous result instead. A successful statement shows no ID, so it cannot tell them apart |
| Take the receipt back if the socket is reset | It passes the script, but not with a proxy or a silent host. The record must stay while the client is idle, which enlarges every state write of a large pool |
| Let the client choose the ID of its write, and ask for that | It is complete, and needs a new setting and a change of each agent |

No change of the server alone is complete. In one history, the reply to a write is lost. In another, the client reads that reply and sends the same statement again, which is lost.
If the connection then ends, the server has seen the same bytes in both, and the client has one unanswered write in both. Its next sync must report the write in the first history,
and must not in the second. Only an ID that the client knows for each write tells them apart.
