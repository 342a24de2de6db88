# The in-doubt mark without a disk sync

## Problem

A commit and its sync waited for four `fdatasync` calls: the commit, the mark that it is in doubt, the mirror's segment and the
pulled state. On the hosts of the full-size run each took 3 ms. The mark exists so that `reset`, `branch` and a resolution never
treat a commit as private that the remote has or may still receive.

An [earlier attempt](clone-writes.md#the-in-doubt-mark) wrote the mark to the state file's unsynced annotation, and inferred its loss
from the boot ID. A file system that crashed and was mounted again, or one damaged byte, then
[lost the mark unnoticed](../bugs/fixed/commit-applies-twice-after-reset.md).

## Options

| Option | Outcome |
|---|---|
| Write the mark with the commit | Rejected on paper. It helps only `--commit --sync`. If every commit had it, `reset` would never work offline |
| Sync the mark while the request is in flight | Rejected on paper. It keeps the call, needs a thread, and a crash in that window is still undetected |
| Keep the proof that nothing was sent in `/dev/shm`, or in the daemon | Rejected on paper. A push from another container cannot revoke it |
| **The commit durably says that marks are deferred, and names its mount** | Kept |

The burden of proof is reversed. A state that permits an unsynced mark means "all unacknowledged commits are in doubt", unless the
reader can show that it sees every mark:

- **It is in the same mount.** Linux 6.8 has mount IDs that are never reused, and the state records a hash of that and the boot ID.
  A file system cannot lose its page cache without a new mount. On an older kernel the mark is synced as before.
- **The annotation is present.** Such a state is written with a one-byte annotation that means "no mark". A damaged marker, or one that
  a recovery has rewritten, has none.

A mark that outlasts its request, as after a timeout, is synced when the command ends. What remains is a process that is killed during
its request, followed by a failed writeback of that page and its eviction. A rewritten commit names its originals, so even then none
applies twice.

## What it costs

Each container or sandbox has its own mount IDs, so a commit that was made in one is in doubt in the next, and `reset` there needs the
remote. A command therefore defers only in a worker of the daemon, in `serve` and with `--sync`. The library does by default.

A clone that has never pushed ends its doubts with a pull, because its token may not be allowed to fence. A lost mark of its first
push would make that wrong, so the doubt then stays until the remote has fenced it or has refused the token.

## One type for the delivery state

The push count, the epochs, the unsettled branches and the storage of the mark are now private to `DeliveryState`, whose transitions
are tested without files. `PushProgress` stays with each branch, and the fence ID stays in the ancestry that requests carry.

## Tests

`reset_removes_no_delivered_commit_however_its_unsynced_mark_is_lost` kills a sync at each step, and then loses the mark in each of
three ways. It requires `reset` to be refused exactly when the remote has the commit, because the names of replaced commits
would hide a lost mark from a check of the rows.
