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

- **[Host faults](../scripts/host_faults)** is the main check, and the names above are its violations. Each host is an ext4 image, whose power loss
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
| The daemon kept one clone's state file open | That clone's volume could not be unmounted. New since fb40113a | Fixed |
| `sync --on-conflict ours` gives up after 20 pushes if the leader leaves a contended cell to the clone | Exit status 3, without a loss. At fb40113a it happened for any push | Open: `merge/contended_cell_starves_large_sync` |

The random runs did not find the first one, because their checker excuses an unlisted write after a killed command. It came from reading
which commands end a doubt.
