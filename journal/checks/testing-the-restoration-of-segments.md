# Testing the restoration of segments

A model that wrote none of them read 163018e7, 5e13d8db, 492b1c91 and the recent changes of the pacing and of the leader, and tested a build of 374454da as separate processes.
It saw each failure at least twice, and each script passes without its trigger. It read the causes from the code, and tried no fix.

## Finds

| Find | State |
|---|---|
| A truncated file makes a collection keep its removed segments open. It was a regression of 163018e7 | [Fixed](../bugs/fixed/aborted-collection-keeps-segments-open.md) |
| The deletion of a segment that a build or a collection has just written is never noticed | [Fixed](../bugs/fixed/unlisted-segments-are-not-restored.md) |
| Without an inventory, no deletion is noticed or undone | Fixed with it |
| One `ENOSPC` ends the restoration for good | Fixed with it |
| A deleted directory `segments` is not created again | Fixed with it |
| A deletion on a full disk stops all collections | [Fixed](../bugs/fixed/deletion-on-full-disk-stops-collection.md) |
| [A segment that is truncated to length 0 kills the node](../bugs/open/emptied-segment-crashes-node.md) | Open |

The second to the fifth lost acknowledged rows of a sole voter after an orderly stop. With three voters, the peers repaired every deletion. Nobody has checked the fixes independently.

## Runs without a find

| Run | Size |
|---|---|
| Four writers and rollouts under kills, stops, pauses, full disks, starts on full disks, evictions from the page cache and delayed syncs. With three voters, also deleted, truncated and damaged segments | 6 runs, two with one voter and two on a real disk: 71,400 acknowledged commits, 105 rollouts, 385 checked full and lazy clones, about 120 faults. No row was wrong or lost, and scrubs reported damage only in runs that caused some. Only three runs retired versions |
| A start on a full disk with retired versions, a staged one and a log to replay | With one and three voters. The node collects, catches up and has all rows |
| A deletion during a push | The rows survived, although the deletion was not noticed |

Not tried: a disk with a real quota, a burst of requests, a rekey and a wave of first requests.

## Leads without a test

- A restoration holds the inventory's lock for the copy of a whole segment, and other users of that lock give up after 30 s.
- A routine scrub does not read the dependencies of the log, and records an empty set of lost chunks.
- A node on a full disk logs "cannot scrub the store" twice a second, and a follower logs "a fetch failed" four times a second.
