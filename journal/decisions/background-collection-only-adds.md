# A background collection only adds files to a clone

## Problem

The automatic collector outlives the command that starts it. A user who sees no command running may copy the clone or restore it in place. Each earlier fix let the
collector [guess when removal was safe](../bugs/fixed/copy-races-with-automatic-gc.md), and a [restore](../bugs/fixed/collector-removes-restored-segments.md) looked like the write that it waited for.

## Options

| Option | Outcome |
|---|---|
| The collector checks the store's fingerprint before each removal | Rejected without code. A restore can start between the check and the removal, and listed files still vanish under a copy |
| The collector waits, and a writing command removes the segments meanwhile | Rejected without code. A clone that is written less often than the collector waits never frees anything |
| A stored list that the next write removes | It was once rejected, because a writer can rely on a dead chunk again after the collector exits, and a restore can combine the list with an older state |
| **That list, with segments that no writer relies on, and with evidence that nothing was restored** | Kept |

The store already has a state for a segment that is readable but on which no writer may rely: that after a failed sync. The collector gives it to its victims before it
releases its lock. For writers they are then as good as removed, and earlier releases treat them the same way. A later collection prefers other copies of their chunks,
so the list is never needed for correctness.

The next write removes the segments under the clone's lock, if all of these hold:

- The clone's state is the marked one, or [writers have derived it from that one](../bugs/fixed/restore-of-sibling-without-tag.md) since. An ID and a generation were tried first, and proved too little three times.
- The store has the fingerprint from before the collection.
- The victims still have that state, and they and the new segments have the same inode, change time and length.
- The collector [found every live record outside the victims](../bugs/fixed/restore-during-collection-loses-rows.md) after it had recorded those attributes.

Otherwise it drops the list and makes a collection due, which has nothing to copy.

## Cost

- Each write looks for one file twice, and tests the collector's lock. An idle clone keeps its garbage, and both copies of the rewritten records, until its next write, `fetch` or `gc`.
- The write that removes segments waits while the kernel frees them, which the collector used to do in small steps. It was not timed.
- The collector no longer lingers for up to a minute, and the store is no longer marked twice.

## Limits

A shared store is collected at once, so the manual asks for `daemon stop` and `gc` before a copy of it. So is a clone's own store by the thread of a program that has the clone open.
The detached collector still writes segment headers, and deletes references to mirrors and migration results that no state needs.
