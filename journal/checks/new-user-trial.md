# A trial from the manual alone

A model that had not read the source followed the manual with a real tracker's export (298 issues, 2,123 events): import,
a cluster with TLS and tokens, a staged rekey, a lost claim, a conflict, a wrong published migration, a restore and a full
disk. No step gave a wrong row or lost a commit.

| Obstacle | Change |
|---|---|
| Only the interactive shell showed a schema | `anabranch schema` |
| A rehearsal passed a migration that deleted 1,701 of 2,124 events without a word | It reports each changed row count |
| The hint for a wrong certificate authority named the token; that for duplicates in a rekey omitted `ON DUPLICATE`; that for an edited file assumed a remote | New hints |
| After a restore that lost migrations, `push --recover` gave a version error | The hint and the manual name `--recover --upgrade` |
| `migrate status` lists a version as local from its push until the next pull | A hint. The clone records the remote's version number but not its chain, so it cannot tell |
| `sync` silently discards the resolutions of a half-resolved merge | A hint. Keeping them is safe only if the remote has not moved, and in a fleet it always has |
| `export --as-of COMMIT` recovers only the rows of that commit's ancestors | The manual uses `clone --schema-version` |

## A migration on a full disk

A rekey of 300,000 rows (54 MB) on a 94 MB tmpfs failed with `disk_full` and kept its checkpoints, as designed. That left
0 bytes free, so a one-row commit failed too. With a shared store this stops every clone of the host.

| Option | Outcome |
|---|---|
| Estimate the space in advance | Not built. The output of arbitrary SQL has no useful bound, so it would refuse migrations that fit and pass some that do not |
| Delete the checkpoints after `ENOSPC` | Not built. A node retries, so it would fill its disk again and again |
| A reserve in every direct write | Not built. It would also stop garbage collection and checkpoints |
| One `statvfs` before each task of a job with checkpoints | Chosen |

With 500,000 rows and 110 MB free, the clone's rekey now stopped with 75 MB free, a commit succeeded, and the rekey resumed
once there was space. A node stopped with 65 MB free and finished by itself afterwards. The result took 121 MiB, and the
peak with sort files was 169 MiB. The reserve assumes 256 bytes for each record of the running tasks, so much wider rows can
still reach `ENOSPC`.
