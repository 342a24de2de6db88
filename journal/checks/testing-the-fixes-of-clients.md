# Testing the fixes of clients

A model that had not written them read the fixes of [outcomes](../decisions/durable-outcomes.md), the feed, connections and the operator's
commands, and tested the unchanged debug build of 4800b4ff as separate processes.

## Finds

In each, an agent that follows the manual misses an outcome and repeats its write.

| Script in `clone` | State |
|---|---|
| `python_close_keeps_outcome_from_next_connection` | [Fixed](../bugs/fixed/closed-python-connection-keeps-outcome.md) |
| `abandoned_waiting_write_loses_outcome`, `python_interrupt_before_request_loses_outcome`, `abandoned_pipeline_loses_outcome`, `sync_overtakes_killed_command` | [Fixed](../bugs/fixed/sync-overtakes-abandoned-write.md) |
| `unread_result_of_serve_loses_outcome` | [Open](../bugs/open/unread-result-of-serve.md) |

The manual also told an agent to ignore the output of a killed command, although a printed outcome counts as delivered. It is corrected.

An earlier script, `remote/closed_connection_loses_script_result`, failed because it expected a command to receive a connection's outcome,
which the rule forbids. It now requires that a command and another user receive nothing, and the same user receives it once.
`remote/interrupted_python_script_loses_result` passed, and now also rejects a second report.

## Runs

| Test | Result |
|---|---|
| 2,415 claims and scripts of commands on a plain, a lazy and a shared clone, with 1,007 kills, each followed by `sync` | Each write applied once. Two outcomes came one sync late, which is the find above. After the fix, none did in 1,881 kills, of which 1,323 were on a shared store |
| 197 interrupted Python calls and syncs, with and without a new connection | No find |
| A claim and a script that 7ea545e6 left in doubt | Each was reported once |
| 234 random histories of pushes, claims and merges before `watch`, on a full and a lazy clone | The copy equalled the remote, and each change started from the copy's row |
| 20 requests with `commit_mode = remote` from psql, psycopg and asyncpg | Each applied once, or was refused without an effect |
| The 5 scripts `clone/forked_child*`, `clone/python_*` and `sql/executemany_returns*` with the current wheel | They pass |

The changes of `serve --follow`, locks, the state file, CSV headers, backups, `cluster init`, the disk monitor and forced recovery were only read.
Clones of releases before 7ea545e6 and `serve` with TLS were not tested.

## Changed tests

Each was checked by the five conditions for a replaced test.

| Test | Verdict |
|---|---|
| `crashes/remote_scripts.rs` | Accepted. It keeps its steps, faults and seeds. It requires exactly one ID with the right rows for a commit, so a lost report now fails too |
| `lazy/expiry.rs` | Accepted. It adds one exact error, cites the rule, and reaches the same rows. That error names the claim and not its rows, and follows a complete sync, as the rule says |
| The transcripts `claims.txt` and `sync.txt` | Accepted. Each only gains an ID |
| The fleet's matching of lost claims | Accepted. The error must now name the claim, which must still be absent from the final rows |
| The fleet's check of false conflicts | Too loose, and tightened. A repeated report with several IDs was allowed its first count once for each ID, and is now allowed it once |
| The host checker, its harness and its sample | Accepted. The new sample passes the old checker too, and has 66 kills instead of 52. The old sample fails the new checker with one silent loss, which is the original bug. All 36 corruptions are detected. The harness only adds syncs of a copy, and keeps what a killed command has printed |
