# Evidence that a client of `serve` has not read its result

**Superseded.** This design was built in `00951e97` and reverted, because [a reset does not prove that a result is unread](../bugs/fixed/reset-repeated-read-result.md). [The bug](../bugs/open/unread-result-of-serve.md) is open again.

## Problem

[An outcome is kept until its requester has it](durable-outcomes.md), but the protocol has no acknowledgement. A missing report makes an agent repeat a write. A repeated report
is wrong too, because an agent whose next write was lost takes it for the result of that one. So the server may repeat an outcome only on evidence.

## Options

Only the kept ones were built.

| Question | Option | Outcome |
|---|---|---|
| What is evidence? | The lack of a next request | Every idle client that loses its connection would get its previous result |
| | An ID that the client chooses for each write | It is complete, but needs a new setting and a change of each agent |
| | Any reset of the socket | Load balancers reset idle connections |
| | **A reset within 10 s of the result, and before the next request** | Kept. The kernel sends one if a socket is closed with unread data. `Terminate`, `Sync` and `Flush` are no requests in this sense, and neither is the rest of a pipeline |
| Where is the outcome meanwhile? | In the ledger, without a receipt | A kill of `serve` would repeat the last result of every client, and a pool's records would enlarge every state write |
| | **In the state that had it, which the session keeps in memory** | Kept. The receipt is written as before, and is cleared when the record is added again |
| How is a quick reconnection ordered? | By the old session's thread, which the reset wakes | It needs the clone's lock, and can lose the race |
| | **The new session polls the sockets of its user's sessions that have such an outcome** | Kept. It waits only for one that is reset |

## Wrong guess

The reset had been rejected because the record would have to stay in the state while the client is idle. It need not, because a view of the stores survives garbage collection.

## Why it failed

The window of 10 s was meant to exclude proxies, on the guess that they reset only idle connections. A proxy can reset one at any time, and so can a client with `SO_LINGER` 0.
A proxy or a driver that has consumed the result also leaves no evidence.
