# A sync without the clone's lock

## Problem

A sync held the clone's lock and the write guards of its stores from start to end. While it retried an unreachable remote,
every commit of the clone waited, by default for 10 s, and so did the garbage collection of the whole shared store. The merge
also called the network when it lacked history, and `push` built half of the pull.

## Options

| Option | Result |
|---|---|
| Keep the lock, and release it only between failed attempts | Not built. A remote that is slow or paused, a long download and the hours of `push --upgrade` would still block commits |
| A second lock that only syncs, resets, switches and migrations take | Not built. It is the simplest to prove, but one paused sync would block all of those commands without a limit |
| No lock; afterwards adapt the result to whatever has changed | Designed and dropped. It needs a rule for each pair of a change and a push status; three traps are below |
| No lock; afterwards continue only if the branch has gained nothing but commits, and otherwise restart | Chosen |

The chosen design rests on one fact: the saved state at a release is the state that a crash there leaves, and every command
handles that already. A reset settles the commits in doubt, which fences the request that is under way. So only the sync has
new cases, and one test, `is_extended_by`, reduces them to two.

## Traps

- **Retrying after `Fenced`.** The old loop sent the same commits with the new epoch. Without the lock, the fence can come from a
  reset that has just discarded them. The sync must read its commits again.
- **The shortcut for a clone without unpushed commits** replaces the branch by the mirror. If another process has committed and
  pushed since the mirror was fetched, that hides an acknowledged commit. A restart fetches again.
- **Removing the in-doubt mark after a refusal.** A second push of the same commits wrote the same mark, so the state showed no
  trace of it. The first push then removed the mark, and a reset could discard a commit that the second delivered. The state's
  generation cannot tell a push from a commit, so the state now counts pushes. A refused push removes its mark only if it is the
  last one, and then takes itself out of the count.
- **Positions.** A pull moves unpushed commits to other positions. After a change, an acknowledgement goes by commit ID.
- **The gap between the mirror and the pin.** A write guard is taken before the mirror is read, and is handed to the locked clone.
  The mirror that the request was made for is not used after the round trip, because it may be collected.

## Progress

Commits that were made during the round trip are pushed by one further round trip. Any later ones are merged and stay unpushed.
After four restarts the operation keeps the lock. The remote has answered four times by then.

## What keeps the lock

A new claim, a settlement and the pull inside `migrate` change the clone according to the remote's answer, so they stayed atomic
until [a later fix](../bugs/fixed/waiting-for-remote-blocks-commits.md).
The search for the common entry with a new upstream does too, but only after an unlocked request has been answered.

## Costs

- The lock is taken and the state is loaded twice.
- If two syncs of one clone overlap and both fail, their commits can stay in doubt although neither was delivered. The next
  answered sync ends that.
- A `switch` no longer waits for a sync. The sync then ends with `cancelled` after its push.

## The exact rules

The manual states these rules more briefly. Their details at commit 96a49a3e were as follows.

| Meanwhile another process | The sync |
|---|---|
| Commits | Pushes those commits too, in one further request. Still later commits stay for the next sync |
| Resets, migrates, claims or syncs | Starts again from the new state. A commit that was discarded before it arrived is never accepted |
| Changes the remote's URL | Starts again with the new URL. An acknowledgement from the old one does not count |
| Switches branches | Records what the remote acknowledged, pulls nothing, and fails with `cancelled` |

The commits that a sync is sending are in doubt. Until it ends, `reset`, `migrate abort` and a new branch need the remote.
They and `migrate` do not lock the clone during that wait either. If another process writes meanwhile, `reset` and `migrate abort`
fail with `cancelled` and discard nothing.

Other writers wait for the outcome of a claim. Once it has taken 250 ms, a statement or a script goes ahead if it has only `INSERT`, `UPDATE` and
`DELETE` without `RETURNING`, neither reads nor writes what the claim writes, and does not conflict with it. The claim then ends with a pull.
An explicit transaction always waits, and so does every write if the claim writes to a local table.
