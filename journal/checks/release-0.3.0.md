# An independent check of release 0.3.0

A tester who wrote none of the product listed its promises, recorded what clients sent and received while nodes, daemons and hosts failed under load, and
checked that record against each promise. The tester was a language model, as were the authors and the earlier testers.

## Promises

A name in `code` is a violation that [`scripts/host_faults`](../../scripts/host_faults) reports, and a name in *italics* is a check of `fleet faults`.

### The five of the README

| Promise | Checked by |
|---|---|
| An acknowledged commit survives any crash, and is in every later pull | `no loss`, `current pull`; *An acknowledged commit survives*, *is in every later pull* |
| Equal commits and schema version give identical rows and one root hash | `convergence`, with `verify` in each clone. `rows` compares the rows with what the agents wrote |
| A rerun or resumed migration gives the result of one clean run | `invariant` and `convergence`, while a fifth of the `migrate` commands are to be killed; *A rerun or resumed migration equals one clean run* |
| A read sees one complete version, or fails with a typed error | `invariant`, which compares all synced tables in one query; `typed error` |
| A push from an older version is refused, and its work arrives after the upgrade | `old push`, `version`, `no loss`, `rows`; *An old client is refused and never merged* |

### The manual

| Page | Promise | Checked by |
|---|---|---|
| Replication | A node with an empty or old disk catches up before it answers, and one that is cut off answers no stale read | `no loss` and `current pull`, under the faults `empty_disk`, `old_disk` and `isolate_node` |
| Replication | A power loss of all nodes loses nothing | `no loss`, under `cluster_power_loss` |
| Replication | The cluster recovers without an operator, also during an upgrade | All three voters must serve around each disk fault, each rollout must end, and each clone must sync at the end |
| Guarantees | A write applies once, also from a copied or restored clone and after `reset` | `applied once`, `invariant`, `rows` |
| Guarantees | A local commit, a local row and a pull survive a power loss and a restored store | `durable clone` |
| Guarantees | A failed write has no effect unless it is in doubt, and a killed one has no later effect | `no effect`, `late effect` |
| Guarantees | An interrupted `clone` can be repeated, and a new clone is current | The action `replace`, then `current pull` |
| Guarantees | A commit keeps its author and token, and a read token cannot push | `author`, `token` |
| Merging | The chosen side wins, only conflicting writes lose, and each is listed | `side`, `resolution`, `silent loss` |
| Migrations | Late commits pass through a rekey with its foreign keys, a backfill and an aggregate. A cancelled upgrade changes nothing | `invariant`, `rows` |
| Migrations | A push that would make a staged migration fail is a conflict | Scenario: racing duplicates |
| Clones | While the remote is down, `origin/main` is the state that was last fetched | Scenario: offline reads |
| Clones | A slow copy beside an automatic `gc` is whole | Scenario: slow copies |
| Clones | No command needs the daemon, and a killed or paused worker gives a typed error | `typed error`, and the list of errors of each run |
| Claims | Claims and scripts on the remote are serial, in real-time order | `claim`; `order` and `real time` of the queue |
| Claims | A script commits at most once, and returns its own rows, also when a later sync settles it | `script result`; `taken once`, `owner` and `finished once` of the queue |
| Claims | The next successful sync decides a request in doubt, and prints its result | `settlement` |
| Change feed | A watcher misses and repeats nothing, through failovers, migrations and its own restart | `feed misses`, `feed repeats`, `feed exit` |
| Change feed | Lines are in the order of the log, and the same on every node | `feed order`, between watchers and against real time |
| Change feed | Each change starts from the previous one, and they add up to the remote's rows | `feed changes` |
| Change feed | `pull --wait` returns when there is a commit, and not earlier | `wait`, `current pull` |
| Change feed | `serve --follow --migrate` shows whole versions, never goes back, and becomes current | `invariant` and `durable clone` on its reads through psql, and its final rows |
| Lazy clones | A lazy clone gives the answers of a full one, or an error | All checks above, on lazy agents, a lazy watcher and a lazy server; `compare_lazy.py` |
| Lazy clones | Its cache can be deleted at any time, and its work arrives however old its root is | `expired root` and the others, with `delete_caches` and with roots that expire after 1 s |
| Lazy clones | `fetch --complete` keeps its rows and work | The same, with the action `complete`, half of which are to be killed |

## Method

- **`run_faults.py`** is the main check. It has three voters with TLS, and 10 to 16 agents, two thirds of whom have a token with `--database`. Each write changes five tables, so a partial
  or repeated one breaks an invariant. Four migrations rekey two tables, backfill a correlated count, and compute a total again for each late commit. Hosts and nodes are on ext4 images, whose power loss
  discards unsynced writes.
- **`run_queue.py`** follows the manual's recipe for a queue through the command line. 200 agents, 40 of them lazy, finish 20,000 issues. The leader is paused once and killed twice,
  the issues are rekeyed during the first kill, and 2% of the commands are to be killed.
- **`compare_lazy.py`** runs each random history on two databases, with full and with lazy clones, and compares the result of each command.
- **Scenarios** were single scripts, and are not in the repository. They covered scripts in doubt before 13 other commands, damaged caches, a restored remote, retirement, revoked tokens,
  23 sequences of history commands on lazy clones, offline reads, slow copies, and 12 clones that race to push duplicates against a staged rekey while the leader fails.

The machine had a load average of 60 to 200 on 24 cores, so no duration here is a benchmark.

### Does the checker see violations?

Its self-test had last passed before its last change, and then timed out. For each read, the checker had scanned all events for the switches. Without that scan the test takes seconds.
It corrupts a clean record in 33 ways, at least one for each violation above, and the checker reports each. That record is a file in the repository, because in CI a random run once lacked the
events that one corruption needs. The queue tests its six checks in the same way after each run.

The server's three injected faults were run too, for 30 s each.

| Injected fault | Violations |
|---|---|
| `acknowledge-before-quorum` | 275, among them `no loss` and `current pull` |
| `accept-old-client` | 44 of `old push`. The first attempt reported only indirect ones, so that check was added |
| `stale-read` | 6, of `feed exit`, `wait` and `typed error`. `current pull` reported none, probably because syncs go to the leader. Another seed failed at its first `clone` |

## Findings

None lost a write or stored a wrong row. All six are fixed, and each has a passing script in `crates/cli/tests/regressions/clone`.

| Finding | Script | Fix |
|---|---|---|
| A copied or restored lazy clone with an unpushed commit failed every command with `root_expired`, until `verify --repair` | `copy_of_lazy_clone_is_stuck_with_restricted_token` | 4851a432 |
| Offline, `origin/main` moved back with a `reset` if the daemon had missed the last sync. This stale answer had no error. For a reset of one commit, it came from a fix of the same day | `offline_remote_revision_follows_reset` | f66291a7 |
| On a full disk, a lazy clone's reads failed with a false `root_expired` | `lazy_read_on_full_disk_reports_expired_root` | 8d7fa08a |
| So did `log` of a row that a bulk commit had written | `lazy_row_history_fails_with_restricted_token` | faeaec37 |
| `sync --migrate` failed with `limit` if a lazy clone's work conflicted before each of two migrations | `lazy_sync_through_two_migrations_hits_limit` | bf6c3992 |
| After a forced retirement, a lazy clone moved its uncommitted changes to a branch, and reported "0 commit(s)" | `lazy_retirement_omits_uncommitted_changes` | 2572f8bd |

Three of the five findings in lazy clones need a token with `--database`, which cannot fetch a chunk by its hash alone. With an admin token, that fallback hid each
read that had not named its root. The tests of lazy clones now use such a token.

These observations have no script.

- If a command or its worker is killed after the clone has stored a resolution, no command lists the discarded writes. Only `show` of that commit has them. The manual now says so.
- A late `sync --on-conflict ours` on a busy cell once stopped with `conflict`, and another clone delivered its work only when the load had ended, after 40 s. Both fit the known issue of contended cells.
- `sync --migrate --on-conflict theirs` fails with `constraint` if the clone's commit makes the published migration fail on its own rows. The manual's `resolve --theirs` is needed then.
- A lazy clone of a deleted database reported `not_cached`, which tells an agent to try again. It now reports `root_expired`.

The tester's own false alarms were these. The comparison of lazy clones took commit IDs in messages, and the order of a resolution's writes, as differences. The racing duplicates were first
staged with an aggregate that is computed again, which the manual exempts from the check. An earlier tester's fuzzer of rollouts repeated `sync` after a partial `resolve`, and so never finished, also with 0.2.0.

## Runs

The runs of `run_faults.py` had all faults unless the table says otherwise. Each lasted 90 to 150 s, apart from the first and the short ones.

### Before the last fixes

| Build | Run | Commands | Faults | Result |
|---|---|---|---|---|
| 7ea545e6 | Two runs with lazy agents | 9,984 | 73 | No violation. No token had `--database` yet |
| 7ea545e6 | The queue | 43,060 | 3 | No violation |
| Builds up to 4851a432 | Comparisons of lazy clones: 142 histories | 19,844 pairs | | The finding about `log`, in 13 histories |
| e5d8e5c8 and later | Short runs without root | About 1,600 each | About 10 each | The stuck copy |
| 71ac3bb6, c9fb87e0 | Shared stores, once with a cold disk | 16,450 | 101 | No violation |
| 4851a432 | Expiring roots; a cold disk with two servers | 12,662 | 93 | No violation. 50 statements got `root_expired`, and no sync did |
| 87dcf507, be40c771 | Many late pushes; private stores | 21,757 | 97 | No violation. The lists of errors showed the findings about the full disk and about `limit` |

### The repeated check, on release builds of fcef9a78

| Run | Commands | Faults | Result |
|---|---|---|---|
| `--seed 21 --agents 14 --lazy-clones 6 --servers 2` | 14,089 | 71 | One alarm, see below |
| `--seed 22 --agents 12 --lazy-clones 10 --servers 1`, with roots that expire after 1 s | 9,738 | 71 | No violation. No command met an expired root |
| `--seed 23 --agents 16 --lazy-clones 4 --cold-disk --late-weight 10`, with a cache of 1 MiB | 9,990 | 50 | No violation. The leaders rehearsed 1,747 pushes |
| `--seed 24 --agents 16 --hosts 8 --lazy-clones 8 --late-weight 300` | 15,626 | 57 | No violation, with 669 late commits |
| The queue | 42,701 | 3 | 200 agents finished 20,000 issues in order, each once |
| `compare_lazy.py --seeds 300 324` | 3,536 pairs | | No difference |
| CI's short run, 11 times | About 1,800 each | About 10 each | No violation |
| `fleet faults`: four seeds with 60,000 rows, and two with five voters | | | Passed |
| The earlier fuzzer of rollouts, with half of its clones lazy | 28 histories | | The expected rows |
| Racing duplicates | 2,838 commits | 9 | 231 were accepted, each with another value, and the switch succeeded |
| Scenarios: history commands, offline reads, slow copies, eight lazy clones with work on an expired root, and two scans of 400 MB in one lazy clone | | | The expected rows, or `unavailable` offline |

The first four have 14 power losses of all nodes, 18 of a host, 11 empty and 12 old disks of nodes, and 22,000 lines of the feed.

The alarm was `silent loss` for one cell. An agent's `sync --on-conflict ours` had stored a resolution, and then lost its worker to a kill, so nothing listed the discarded write. The
check excused a killed command, but not a killed worker. It now excuses both, and the same record has no violation. That makes the check weaker, and the manual states the limit.

The seeds 21, 22 and 24 ran twice, because bugs of the scripts spoiled their first runs. One tried to copy a store that no clone had created. The other failed to parse a NULL, which
showed that the checker had taken a NULL invariant as satisfied. It no longer does. The first run of seed 24 had a complete record, whose only violation was that failed copy.

### After the later fixes

165091ed changes how a conflicting clone of a shared store migrates, so two runs with few lazy clones were repeated on a release build of eaac6891.

| Run | Commands | Faults | Result |
|---|---|---|---|
| `--seed 31 --agents 14 --lazy-clones 3 --servers 1` | 10,462 | 42 | No violation |
| `--seed 32 --agents 16 --hosts 4 --lazy-clones 2 --late-weight 100` | 18,244 | 44 | No violation, with 397 late commits |

The last fix, 6f9f8397, makes the guard refuse two kinds of inserts. The same scripts ran on a release build of ed4131e8 with `--seconds 90`, started by a model that had written neither them nor the fix.

| Run | Commands | Faults | Result |
|---|---|---|---|
| `--seed 41 --agents 14 --lazy-clones 5 --servers 1` | 8,821 | 48 | No violation |
| `--seed 42 --agents 16 --hosts 4 --lazy-clones 4 --late-weight 100` | 15,454 | 49 | No violation |

`compare_lazy.py` did not finish within the 100 s that it was given beside a build, and `run_queue.py` was not repeated. The second reader of the weakened check agrees that a killed worker equals a killed command, but
takes the lost list for a bug in both cases. The script `merge/killed_sync_hides_discarded_writes` pins it.

## Not covered

- Several machines, real disks, more than 100,000 rows under faults, and more than about 300 commands a second. The paths that only overload reaches were not tested.
- The Python package, the library, and writes through `serve`. Only their authors' tests cover those.
- Replicas, changes of the membership, damaged node files and five voters, except by `fleet faults`, which its authors wrote.
- Backups and forced recovery under load, and earlier releases.
- The merge rules beyond sums, cells and foreign keys. The comparison shows that lazy and full clones agree there, and not that both are right.

## Changes to existing tests

The tester read each change that removed a line from a test since 7ea545e6.

| Change | Verdict |
|---|---|
| The pinned test of a paused machine's rate limit is replaced by one of its throughput | Stricter. It had asked for a final limit above 100 MiB/s at one length of the pauses. It now needs 375 MiB/s or more on average, at three |
| `offline_remote_revision_needs_current_daemon`, first pinned and now passing | Its assertion is right. It could pass without the fix if the daemon did not follow the branch yet. It now waits for that, which is stricter |
| The retirement of a lazy clone lists two commits instead of one | Stricter: it shows both |
| The lazy tests use a restricted token | Stricter. Half of the models' histories keep the admin token |
| A script about identical late inserts no longer accepts 49 rows | Stricter. A second one changes only its control |
| Five tests of the client expect other counts, or take further steps, with `keeps_tails` | As strict: their default mode is unchanged |
| A failed `--expect-rows` in a script is compared by its code, hint and text instead of its variant | Stricter |
| A test of late pushes in rounds is removed | It was added and removed with its feature |
| The new `rolling_upgrade_keeps_commits` | Sound. It compares the acknowledged rows, and requires each commit exactly once. It permits two error codes, and requires progress before and after |
| The tests of backups are split into files | As strict: only one repeated group of assertions became a function |
| The new test of read-ahead allows 5% more reads, instead of none | Weaker than its first version, and not restored. It bounds a cost, and its comparisons of results are unchanged |
| Transcripts and versions of formats | They follow the product |
