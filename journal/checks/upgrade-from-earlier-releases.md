# The upgrade to 0.3.0 from each earlier release

The archives among the fixtures are copies, so they take the path of a restored clone and of a rebooted node. This check ran the
binaries of d29060c, f550863 and 96a49a3 in place. Its scripts are in `crates/cli/tests/regressions/release`.

## Data

| Case | Result |
|---|---|
| Three nodes, a staged upgrade, a backup, and clones with uncommitted, unpushed, late, conflicted and in-doubt work | Same root hashes, and all work arrived once |
| The first sync of a clone, killed before each write and sync | 56, 21 and 18 kill points, no loss |
| The first run of a node, killed before each write and sync up to its first checkpoint | 62, 59 and 58 kill points, no loss |
| TLS nodes and a clone that were killed during a rekey of 300,000 rows | Both finish it, with the root hash of the earlier release's clean run |
| A rolling upgrade under a writer of each release | Only `unsupported_format` and `unavailable`, no loss |
| An earlier `fetch --follow`, running or paused, also with its executable replaced | It exits with the protocol error. The new daemon starts beside it |
| An earlier binary on newer clones, backups and nodes | Refused, except for [one bug](../bugs/fixed/earlier-node-takes-newer-log-for-damage.md) |
| An earlier `gc` on a shared store with deltas | 0.1.0 refuses. The others keep everything, because a collector follows references without decoding chunks |
| Going back: the old backup in an old cluster at the same URL, with the same shared store | New clones of the earlier release have the backup's rows |

The script that kills nodes takes 155 s in CI. With a load average of 180 it reached its timeout of 300 s once, at kill point 42 of 45 and without a failed assertion.

The committed scripts leave out the kills before syncs, which leave the same files as a kill before the next write. They do not simulate
a power loss; `pin_conversion.rs` does that for the one conversion that has several steps.

## Programs

| Compared with 0.1.0 and 0.2.0 | Differences |
|---|---|
| The shell and SQL examples of both manuals, 107 steps | One hint, after `push --upgrade --stage` |
| Every command and option in the help | None removed |
| JSON paths and their types, exit statuses and error codes of 96 commands; names of metrics; configuration keys | None removed or changed since 0.2.0. Two since 0.1.0, both in the changelog of 0.2.0 |
| 109 queries from 0.2.0's tests and manual and on JSON, times and casts, on one table | Five results, in `::text` and comparisons of JSON. The changelog had omitted `->>` beside text |
| The library's examples and the one in its manual | They are unchanged since 0.1.0, and the tests run them |
| The library's signatures | One method replaced, new fields, and three new variants of `ErrorCode`, which the changelog had omitted |

## Wrong guesses

- The first rolling test expected an old client to be served while two old nodes remained. It failed once with f550863. A client stops at the first node
  with another protocol version, so an upgraded leader ends the service for the clients that try it first. That is the documented error, and no release promises
  a rolling upgrade. The test now asserts the error code of every sync instead.
- The first archive of a request in doubt seemed to have lost a commit. Its generator had recorded the root hash of another branch, and the paused node had never
  received the request. The generator now kills the client after the remote has run the script.

## What stays hidden

No unfinished feature is hidden. These are absent from the help and the user's manual on purpose:

| Name | Purpose |
|---|---|
| `daemon run`, `daemon worker`, `gc --detached`, `ANABRANCH_LOST_WORKER` | The product starts its own processes with them |
| `commit --all` | Accepted from habit with Git, and without effect |
| The server's features `injected-faults` and `testing`, `ANABRANCH_INJECTED_FAULT` | Tests. A release build has neither feature |
| `ANABRANCH_FAULT_SEEDS`, `ANABRANCH_SIMULATION_LOG`, `ANABRANCH_TEST_*` | Only tests read them |
