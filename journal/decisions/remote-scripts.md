# Scripts that the leader runs

## Problem

With optimistic claims, 40 agents took 8 to 12 issues a second from one queue, fewer than one agent alone. Each claim needed 15 to 20 attempts, because
all agents read the same first row and only one can win. Only the leader knows the newest first row, so it has to choose it.

That raises three questions: how a repeated request commits once, how a client's SQL is kept from stalling the one thread that merges every push, and how
fast it can be. [Queue throughput](queue-throughput.md) has the last.

## A repeated request

A push is idempotent because the client knows its commit's ID. Here the leader makes the commit, and the result rows must be returned again too.

| Option | Result |
|---|---|
| Put the request ID and the results in the commit, and search the log on a retry | Not built. Every clone would download every result. A failed script has no commit, so a delayed first attempt could still take an issue after its retry had reported an empty queue |
| Fence with the push epoch, look the commit up, and send again | Not built. It needs the client's automatic retries turned off, and two more round trips after each failover |
| A table by request ID, pruned by age or size | Not built. At 6,000 requests a second a bounded table covers minutes, and a killed agent can return after hours |
| One record for each clone, with a sequence number, as in Raft's client sessions | Chosen. Its size follows the number of clones, and failures are recorded like successes |

The table has two generations of 250,000 clones or 256 MiB, and dropping the older one is its only pruning. No clock is involved: a request names the last
entry that its clone knew, and the table remembers up to which entry it has dropped records.

Wherever the remote cannot tell, it answers `Forgotten` and runs nothing. Each of these cases would otherwise commit twice:

- A copy of the clone has made a later request, which replaced the record.
- A restore lost the record, and `push --recover` returned the commit without it.
- The branch was merged, deleted and created again. The first version missed this one. A test that was written from that suspicion took a second issue.

## Stalls

| Option | Result |
|---|---|
| Run on a pool against a snapshot, and merge the result as a guarded claim | Not built. Any push that closes an issue in the searched range makes it stale, so it starves exactly when the queue is busy |
| Run on the merge thread with SQLite's instruction limit | Not built. One instruction can take minutes: `trim` of two strings of 200 kB compares 4e10 pairs. Preparing a statement runs no instruction at all, and a cold disk is not counted |
| A counted budget, on a worker that the round waits for only briefly | Chosen |

The budget has 1 million units of about 10 ns. What each kind of statement needed:

| Work | How it is bounded |
|---|---|
| Loops | SQLite's progress handler, and a charge for each row and each search in our cursors. Read-ahead threads are off, because the budget belongs to one thread |
| Sorts, `DISTINCT`, long values | SQLite's allocator is wrapped, and temporary tables stay in memory, so every byte is charged |
| Subqueries that SQLite's flattener doubles at each level | An allocation fails during preparation |
| Views and common tables that expand exponentially | The front end's limit is 8,192 nodes instead of 2 million |
| `LIKE`, `instr`, `replace`, `trim`, `json_patch`, regular expressions | They are charged their worst case first, and then called on a second connection |
| A cascade to millions of children | The search for children stops at the rest of the budget |
| Comparing or measuring long values, which allocates nothing | Only 50 ms of processor time bounds it tightly |

Failing every allocation beyond the budget was the first plan. rusqlite panics if SQLite cannot terminate a text value, and a panic in a virtual table's callback
aborts the node. While a statement runs, the allocator therefore succeeds, and lowers the connection's length limit, which fails the next long value.
Scaling the cost of an instruction by the largest allocation so far was dropped on paper: a sort's buffer would make every later instruction cost a thousand.

The first budget had 4 million units. Twenty hostile scripts then ended within 0.03 to 48 ms in a debug build on a busy machine, but an independent check
found that a scan of 200,000 rows was allowed, and held other pushes for 155 ms in such a build. The budget is now a quarter of that. It still allows a queue of 20,000 issues
without an index.

A round waits 10 ms for a script. It then goes on, and the script finishes by itself without effect, which warms the caches. Its request returns with twice the time.
Wall time never decides a result, so a loaded leader is slow but gives no false `limit`.

## Smaller decisions

- **No pull after a script without a commit.** An agent that finds the queue empty waits for the next commit. Had its clone pulled in the same reply, it could have pulled
  an issue that arrived after its script, and then waited in vain.
- **The record stays until a sync succeeds.** A sync that settled the request and then stopped at a conflict would lose the rows, because an error prints no report.
- **A separate lock marks a running request.** At first a sync tested the lock that gives requests their turns. A thread that held it only to be refused made the sync skip the settlement,
  and succeed without the outcome.
- **Operations without a net change make no commit.** The leader first recorded a delete and an identical insert as a commit, which a clone does not. A differential test found it.
- **A refused commit ends its series.** Each script has read the rows of those before it, so after a commit that breaks a staged migration the later ones run again.

## Known limits

A command that is killed between its pull and its output leaves nothing in doubt, so its agent must find its issue by a query. Closing that gap needs a third sync of the state file
for each request, and a kill after the output would then report the issue twice.

## The exact rules

The manual states these rules more briefly. Their details at commit 96a49a3e were as follows.

The `error` has the code `in_doubt` if the remote cannot tell whether it ran the script. It then does not run it, so check the rows. That happens after a
restore from a backup, with a token that may no longer write the branch, after a copy of the clone has made a later request, and after 250,000 other clones or 256 MiB of their results.

The whole budget takes about 10 ms, and other pushes wait for a script for at most that long. One that is slower, as on a cold disk, finishes by itself without
effect. It then runs again with twice the time, up to 100 ms.
