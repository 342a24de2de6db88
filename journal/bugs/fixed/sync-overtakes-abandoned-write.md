# A sync missed the write of a client that had just left

## Who found it
The independent test of the fixes of clients, by a model.

## How it showed
An agent stopped waiting, synced as the manual says, and received no outcome. The write then took effect, so an agent that repeated it
applied it twice. There were four ways.

- A script or a claim on `serve` still waited behind those of other clients when its client reconnected.
- An interrupted `execute_on_remote` was still pushing the clone's commits when the Python agent reconnected.
- A client of `serve` had sent a further message behind its write before it closed the connection.
- A command on a shared store was killed, and the next `sync` started before the daemon's worker had exited. That happened after 2 of 373 kills.

## Cause
A session inherited only the tickets that the clone's state had when it began, and a waiting call has none yet. `serve` looked for the end
of the stream only at the next message. Only sessions waited for earlier requests, because a killed command was assumed to have no locks left.

## Fix
A process lists the running writes of its sessions. A new session notes those of its name, waits for them in its first sync, and inherits
their outcomes. In Python, an interrupted call keeps the handle with that list alive. `serve` reads all waiting input before it writes a
receipt, and ends the session if the client has left, so the rest of its pipeline does not run. A command's sync waits for the earlier
requests of commands as a session's does.

## Attempts that failed
None was built. Cancelling a write whose client has left still leaves the time between that check and the state write. A list for the whole
process would need no help from Python, but a forked child would inherit calls that never end.

## Cost
A `sync` command waits for a script that another command runs on its clone, as it already did for a claim. No `fdatasync` is added. Not timed.

## Tests
`clone/abandoned_waiting_write_loses_outcome`, `python_interrupt_before_request_loses_outcome`, `abandoned_pipeline_loses_outcome` and
`sync_overtakes_killed_command`.
