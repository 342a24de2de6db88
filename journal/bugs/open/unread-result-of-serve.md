# A result that `serve` has sent and its client has not read is lost

## Who found it
The independent test of the fixes of clients, by a model.

## How it shows
The connection ends after `serve` has written the result of a script or a claim to its socket, because the client is killed or the network
loses the reply. The next sync reports nothing, and an agent that follows the manual repeats the write. `clone/unread_result_of_serve_loses_outcome`
shows it. The scripts `buffered_result_of_serve_loses_outcome`, `unread_pipeline_result_of_serve_loses_outcome` and `unread_result_of_serve_is_lost_behind_lock` are variants that a fix must also pass. An agent that looks for its own rows, as the manual's agent for Node does, is safe.

## Cause
`serve` writes the receipt when its write succeeds. The protocol has no acknowledgement of a result.

## Options
The second was built and reverted.

| Option | Problem |
|---|---|
| Write the receipt at the client's next message | A client whose next write is lost receives the previous result instead. A successful statement shows no ID, so it cannot tell them apart |
| Take the receipt back if the socket is reset | It passes the first script, but a reset does not prove that the result is unread |
| Let the client choose the ID of its write, and ask for that | It is complete, and needs a new setting and a change of each agent |

No change of the server alone is complete. In one history, the reply to a write is lost. In another, the client reads that reply and sends the same statement again, which is lost.
If the connection then ends, the server has seen the same bytes in both, and the client has one unanswered write in both. Its next sync must report the write in the first history,
and must not in the second. Only an ID that the client knows for each write tells them apart.

## The attempt that failed
The commit `00951e97` returned an outcome to the clone if its socket was reset within 10 s and before the next request. [The decision](../../decisions/unread-results.md) has its design.
[An independent test](../../checks/testing-the-fixes-of-cursors-copies-and-claims.md) found two new bugs and two cases that it missed, and it was reverted.

- A proxy can reset the connection after the client has read its result. The sync then reported that result, and [the agent skipped its next write](../fixed/reset-repeated-read-result.md), which the proxy had lost.
- A new connection waited up to 30 s for a revocation that needed the clone's lock.
- The first of two unread results of a pipeline was still lost, because the second request counted as evidence of reading.
- A revocation that waited 60 s for the lock was dropped.

The last three could be repaired. The first cannot, because the server sees the same packets for an unread result and for that proxy.
