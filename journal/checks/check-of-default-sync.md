# An independent check of the default sync

## Problem

After fb40113a, a sync on default settings took a new path at every step. A daemon starts by itself and runs the command, the in-doubt mark
is not synced, the leader resolves conflicts, mirrors keep deltas, stores build versions ahead, and elections skip their timeout. Each author
had tested one of these. A tester who wrote none of them checked them together, through the command line. The tester was a language model, as were the authors.

## Promises

| Promise | Source | Checked by |
|---|---|---|
| An acknowledged commit survives, and is in every pull that starts later | Guarantees | `no loss`, `current pull` |
| A commit, a local row or a pull that reported success survives a power loss and a restored store | Guarantees | `durable clone` |
| No write applies twice, also after `reset`, from a copy or from a restored clone | Guarantees | `invariant` (a counter equals the sum of a ledger), `applied once` |
| A failed write has no effect unless it is in doubt. A killed command, or a commit after `reset --hard`, has no later effect | Guarantees, the daemon's manual | `no effect`, `late effect` |
| A read sees one whole version. Indexes, backfills and an aggregate include late commits | Guarantees | `invariant`, after each pull and each failure |
| An older clone cannot sync, and delivers its work after upgrading | Guarantees | `version`, `no loss` |
| Equal commits give equal rows, also while a tail is unverified | Guarantees, compaction | `convergence` with `verify`; the comparison of two builds |
| The chosen side wins, only conflicting writes lose, and each is listed, also after a lost reply | Merging | `side`, `resolution`, `silent loss`; the matrix of lost replies |
| The leader resolves as the clone would | Guarantees | The comparison of two builds |
| Claims and scripts on the remote are serial, in real-time order | Claims | `claim` |
| A forwarded command keeps its author and token, and a revoked or weak token fails | The daemon's manual | `author`, `token`; scenarios |
| No command needs the daemon. Killing it interrupts none, and a lost worker gives a typed error | The daemon's manual | The list of errors of each run |
| The switch does not wait for a dead store, and a cancelled build changes nothing | Migrations | Each rollout ends; `invariant` |
| A copy that starts after a command is whole, although a collection runs | Clones | Scenarios with `cp`, `tar`, `mv` and `rm` |
| Files of earlier releases open with their pending work | Guarantees | Scenarios with three releases |

## Method

- **[Host faults](../../scripts/host_faults)** is the main check, and the names above are its violations. Each host is an ext4 image, whose power loss
  discards unsynced writes. A test corrupts a clean record in 15 ways, and the checker reports each.
- **Node faults** came from an earlier tester's driver, with TLS, partitions, lost and rolled-back disks, and membership changes.
- **The comparison of two builds** ran one random history on fb40113a and on the new build, in lockstep. It compared error codes, rows, root hashes and
  discarded writes after each command. The histories had foreign keys, key changes, bulk writes, claims, reverts, branches, migrations and lazy clones.
- **The matrix of lost replies** dropped the reply to a sync that the leader had resolved, and ran one of 18 sequences of commands next, for each side.
- **Scenarios** ran with the daemon and without it: a revoked token, a recreated database or branch, a restored backup, `set-url`, retirement, and unmounting.

The machine had a load average of 100 to 300 on 24 cores, so no duration here is a benchmark.

## Finds

| Find | Effect | State |
|---|---|---|
| After a lost reply, `migrate`, `sync --migrate`, `branch`, `switch -c`, `reset` or `merge` hid the leader's resolution | A write was discarded, and no command listed it. New since fb40113a | Fixed: `merge/lost_reply_hides_resolution_of_leader` |
| The daemon kept one clone's state file open | That clone's volume could not be unmounted. New since fb40113a | Fixed: `the_daemon_follows_each_branch_and_remote_and_outlasts_a_clone_and_a_token` |
| `sync --on-conflict ours` gives up after 20 pushes if the leader leaves a contended cell to the clone | Exit status 3, without a loss. At fb40113a it happened for any push | Open: `merge/contended_cell_starves_large_sync` |
| If the daemon was paused during a clone's last sync and the remote is then down, `origin/main` cannot be read | `diff`, `log`, `--as-of` and `reset --hard` fail with `unavailable`, without a loss. New since fb40113a | Open, without a test |

The random runs did not find the first one, because their checker excuses an unlisted write after a killed command. It came from reading
which commands end a doubt.

The third also happened once with about 65 late commits, far below the limit of 1,000 row writes. Why the leader left that one to the clone is not known.

Two smaller observations have no script. A worker that is killed while it prints can leave the stdout of `--json` empty, or a success object with an error status.
A read fails with `missing`, and not with `disk_full`, while a restored store cannot download for lack of space. It succeeds once there is space.

## Results

These ran on five successive builds. The last, ab5c3f09, has every fix named here, and had five runs of the host faults and one of the node faults.

| Check | Size | Result |
|---|---|---|
| Host faults | 15 runs of 25 to 200 s: 181,771 commands, 46,563 reads of the whole ledger, and 869 faults, of which 86 were power losses | No loss and no wrong row |
| Node faults | 3 runs of 100 to 200 s: 9,982 commands, 112 faults and 21 switches | No violation |
| Comparison of two builds | 92 histories: 17,364 commands and 3,722 resolved conflicts | No difference |
| A killed sync, then a power loss or none, then `reset --hard` without the remote | 190 trials | No commit appeared later. See below for one trial |
| 700 clones that push one cell at once, and again as late commits | 1,400 syncs | Each was acknowledged once, and 699 writes were listed as discarded each time |
| Three `serve` writers and two readers on one store, whose daemon is killed and paused | 60,000 commits and 828 reads | Each read was consistent, and the roots were equal |
| Matrix of lost replies | 36 cases | 16 listed nothing at first. After the fix, each lists its write once |
| Clones, stores and nodes of three earlier releases, with late, uncommitted and in-doubt work and a staged upgrade | One scenario each | The expected rows, and equal root hashes |
| Earlier fuzzers of rollouts, restores and stores | 30, 17 and 7 histories | No failure. One run of large rollouts did not end within 400 s, and the stress test of one clone gave no result because its setup lacked `anabranch-forward` |

The host checker raised three false alarms. It took a write as discarded by its own sync, when another clone had discarded it a moment later. It also
recorded an agent's cached schema version, which a killed `migrate` had outdated. Both checks now use the command's own result. The third took an uncommitted
change as acknowledged, after its `commit` had lost its worker and a sync had reported `dirty`. With that case excluded, the same record has no violation.

One of the first 80 trials of `reset --hard` succeeded offline although the remote had the commit. That is correct if the sync had ended before the signal
paused the node, but the trial had not recorded it. The other 110 trials did, each with a power loss, and all were refused.

The runs did not produce a wrong tail, or reach the limit at which a pull compacts. They did not record whether the leader refused any push as overloaded.

## Changes to existing tests

The tester read each change to an existing test since fb40113a.

| Change | Verdict |
|---|---|
| A test of replaced workers accepted more than four | Weaker without need. It requires four again |
| Eight scripts about stalled pushes count the leader's work instead of timing another database | They no longer see work that the leader fails to count. Their former versions also pass on 3a845967 |
| The test of a copy beside a collection allows files to vanish, and verifies the copy | Weaker, as is the promise: `tar` can now end with status 1, and a slow copy can lack data |
| A pull compacts a tail at 20 times the background limit, instead of twice | The test follows the manual. The bound on unverified commits is ten times as large as in the first design |
| The oracle permits five histories that it had stopped | Each exception is narrow, and [has its reason](../decisions/merge-oracle.md). They were read, and not tested with a mutated engine. A sixth change only adds conflicts |
| The test of the order of TLS handshakes no longer asserts that they use half of the threads | Weaker: the code still has that limit, and no test does |
| The test of a durable in-doubt mark runs without deferral | As strict, because a new test loses the deferred mark at each step and requires the refusal |
| The script about a refused second push uses a `UNIQUE` conflict | As strict. A cell conflict no longer causes a second push |
| Two tests switch the daemon off, and measurements run without it | Needed: they compare files, start their own daemon, or count one process's work |
