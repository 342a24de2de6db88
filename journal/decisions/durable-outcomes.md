# An outcome is kept until its requester has it

## Problem

The result of a claim, of a script on the remote and of a resolution existed only in the output of the call that settled it. The state
write that stored its effect also removed its record, and any call could be that one. Five independent checks, by models, found 15
scripts in which the output was lost or went to another agent. An agent that followed the manual then applied its write twice, or
believed that it had won a lost claim.

## Design

The state write that settles an outcome adds a record to a ledger in the clone's state. A requester holds a kernel lock for each record
that it awaits. When its reader has the outcome, it writes the record's ID to the file `receipts`, and releases the lock. The next state
write that happens anyway removes the record.

## Options

All but the kept ones were rejected on paper.

| Question | Option | Outcome |
|---|---|---|
| How is a record removed? | A second state write after the output | It adds an `fdatasync` and a turn of the clone's lock to each claim and script, whose rate is that of a queue |
| | The state's unsynced annotation | It has 448 bytes, which the push mark shares, belongs to one generation, and needs the clone's lock |
| | **An unsynced table of IDs, indexed by a counter** | Kept. Writers need no lock, and a lost or torn receipt only repeats a report. A table indexed by the random ID would collide among the 512 scripts that can run at once |
| When is it removed? | When the state is loaded | An idle sync would then write the state, and a push could not use the annotation, so both would gain an `fdatasync` |
| | **In a write that has another change** | Kept |
| Who is alive? | A lock for each requester | The threads of one library handle would take each other's outcomes |
| | **A lock for each record** | Kept. It also keeps two syncs from reporting one record. It needs a file descriptor, so a connection keeps at most 64 |
| Who inherits from a closed connection? | Any connection | An agent that has been connected all along takes the outcome of one that reconnects |
| | A connection that was opened later | After a restart of `serve`, the first agent takes the outcomes of all |
| | **A later one with the same user name or author** | Kept. The order comes from the ledger's counter, and not from a clock |
| When has a client of `serve` received a result? | When it sends its next message | If `serve` is killed while the client is idle, the next sync repeats the previous result. A client whose next write was never read takes that for its own |
| | When the write succeeds | A write to a socket that the client has closed succeeds |
| | **When the write succeeds, and no end of the stream or `Terminate` was waiting** | Kept. A new connection's first sync waits for the [running writes of its name](../bugs/fixed/sync-overtakes-abandoned-write.md), and up to 1 s for their connections to close |
| How does a sync report a lost claim? | Only in a field | Programs take a successful sync for a won claim |
| | By failing at once, as before | Another agent's sync must continue, and a `sql --sync` would leave its commit unpushed |
| | **It completes, and then fails once for the claim's requester** | Kept. Only the newest claim does that, so an old loss cannot pass for that of a later claim |

A claim that is refused in its own call gets its receipt at once, and not after the output. It may run again because it was stale, and
a kill would otherwise leave a loss beside the win. Without a record it has had no effect either, which is what the agent concludes.

## Wrong guesses

- The first version kept a claim's commit and not its rows. An agent that takes "the first free issue" by a claim needs them as much as
  with a script, so the record has the last result, up to 64 KiB.
- The existing crash test required one report. On a full disk the first receipt cannot be written, and the sync repeats the result. The
  test now requires one ID, and also that every commit is reported, which it did not before.
- `work_on_expired_roots_also_arrives_once_through_two_upgrades` took status 4 for the report of a discarded claim. A sync gives that status
  after an accepted claim too, so the test now requires the loss from the first sync that completes.
- The host fault harness dropped the output of a command that it had killed. A command that prints and is then killed has delivered its
  outcome, so the harness now records that output. Without its excuse, the checker found an unlisted discard in its own sample
  record, which was made before this change. Four new runs of 20 to 25 s, with 215 killed commands, had no violation.

## Cost

These are counts from the simulated disk. Nothing was timed.

- A sync without a conflict has no record and touches no new file, so `small_commit_and_its_sync_make_few_file_operations` keeps its
  limits. Its state is 2 bytes longer.
- A claim, a script and a resolution gain no `fdatasync` (`conflict_that_the_leader_resolves_adds_no_disk_sync`), and neither do the
  commands after them (`delivered_outcome_adds_no_disk_sync_to_later_commands`). Each takes one more lock and writes 8 bytes, and the next
  state write reads the 8 KiB of receipts.
- A result or a listing that does not fit into the state's 32 KiB spills to the clone's store, which costs one `fdatasync`.

## What remains

- Commands have no identity, and neither have connections of one name after their process has died. The first sync receives all of
  their outcomes. The IDs and commit messages tell them apart.
- A pool that syncs on another connection than the one with the error receives nothing.
- `serve` cannot tell that a client is gone while its host is silent, or that it [has not read a result](../bugs/open/unread-result-of-serve.md).
- The leader's resolution of a push whose reply was lost goes to the next sync that has a reader, because commits belong to the clone.
