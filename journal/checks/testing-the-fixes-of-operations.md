# Testing the fixes of operations

A model that wrote none of them read the fixes of `backup`, `restore`, the `cluster` commands, the CSV header, the file lock, the state file and the follower,
79c34cab, and [the five fixes of limits](testing-the-fixes-of-limits.md). It tested debug builds of 79c34cab and 898fbdf1 as separate processes. Nothing was timed.

**Verdict: the fixes hold.** No run lost data or answered wrongly. Two small regressions were found and fixed by the tester, so nobody has checked those fixes independently.

## Finds

| Find | State |
|---|---|
| [A title of column names is taken for the header](../bugs/fixed/title-of-column-names-becomes-header.md) | Fixed |
| [`cluster up` adds nodes after an interrupted first run](../bugs/fixed/cluster-up-extends-interrupted-cluster.md) | Fixed |

Three costs of the fixes were seen, and left as they are.

- A `sync` waits for another command's script, whatever its own `--retry-timeout`. With the remote down, a sync with 1 s returned after the script's 12 s.
  A paused script held it for all 8 s of the test, and by the code fails it after the lock timeout of 60 s. `pull` did not wait.
- A backup directory stays refused after `push --recover` has delivered the lost commits again, because their log entries differ. That includes a deleted branch that was recovered. The hint works, and the manual now says so.
- A title that names a column, followed by a line with an unclosed quote, now hides the header. The import is refused. That text cannot be told from a quoted field.

## Runs without a find

| Run | Size |
|---|---|
| Repeating a backup of each of the four releases after the node's upgrade, pushes, a bulk commit, a migration, a retirement, a recreated branch and two restores | 14 backups each. Only the two over a newer backup were refused |
| Backups after a freeze, a staged and a cancelled upgrade and a script, and over a backup with a removed, zeroed, cut or changed file | 12 and 16 backups |
| Backups during pushes on four TLS nodes, with a killed leader, then a restore without `store/control` | 14 backups. The restore had all 60 increments |
| `cluster recover` with lost, empty and rolled-back voters, half of four voters, a replica, and a copied node | 8 clusters. None was refused, and each had its last push |
| `cluster init` on directories of two releases, with the manual's four files, mount points and a symbolic link, and `cluster up` | 16 and 3 commands. A node that was added from the four files joined |
| CSV headers, against the earlier build | 20 files |
| Syncs beside scripts and claims of commands, and on new connections beside those of a pool with one user name | 72 syncs and 495 writes. The sums were right, and no sync reported another's outcome |
| `serve --follow` behind a conflict that each side resolves, and pipelines of claims and scripts | 2 runs. It warned and resumed |
| Series of up to ten updates, `ours` or `theirs`, and reverts, against a model of the cell | 60 histories of 3 rounds |
| A branch that follows a conversion, with inherited and own leading zeros, and a staged conversion | 19 cases. Each own value was refused |
| Late pushes of 100 to 300 rows behind four migrations with queries, against a timely commit | 12 pushes. 10 had the same rows, and 2 conflicted as on the earlier build |

Only read: the file lock after a fork, the state file's check of its predecessor, the handover for an expired certificate, and the Python side of 79c34cab.
By the code, `backup` does not compare a branch that has gained an ID since the previous backup.

## Changed tests

| Test | Verdict |
|---|---|
| The fleet's check of conflicts (bfe230eb) | Accepted, by reading. Both versions store the same count for each ID. The old limit added it for each ID, and the new one once for each earlier report, so it is never higher. Nothing else changed |
