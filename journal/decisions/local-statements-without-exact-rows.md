# What a local statement reads if nobody has its input

## Problem

A migration can fill a local table from synced rows. A lazy clone that migrates after the retirement of that version may find those rows nowhere: it has missed a commit or
its root has expired, and a later statement has changed them in every live version. It must not get other rows unnoticed, and it must not be stuck.

## Options

| Option | Verdict |
|---|---|
| Refuse, and ask for a new clone | This was the earlier rule. It abandons the local rows and the uncommitted changes, and the new clone has inexact rows too |
| Apply the missed entries to the clone's root | It is exact, but only while that root is retained, so another rule is still needed. [Built later](../bugs/fixed/outdated-lazy-clone-lacked-own-work.md), for a clone with unpushed work |
| Read other rows, with a warning | A statement such as `DELETE FROM notes WHERE id NOT IN (SELECT id FROM t)` could delete the only copy of local rows |
| Fail once, as for undeliverable commits | A program that repeats a failed sync would accept the inexact rows without a decision |
| Refuse until a branch with a fixed name keeps the local tables | Chosen |

## Decision

The hint names `branch local-tables-of-version-N`. The branches of one schema share their local tables, so that branch is both the user's consent and a backup, and needs no
new option or stored state. The migration then reads the rows of the last pull, which are those of a full clone that migrates offline. If they have expired, it reads what a new clone reads.

Only a read shows whether a root has expired, and [a failed fetch fails its operation](lazy-clone-failed-fetches.md). `FailureLog::run_unless_expired` is the exception:
the attempt runs on a copy of the workspace, which is discarded together with the failure.

## Wrong guess

A test of a commit that the clone pushes after the upgrade, at the older version, could not be written, because the remote refuses that push. The code still excludes the remote's rows in that case.
