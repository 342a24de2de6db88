# A build that did not fit filled every node's disk

## Who found it

The run with [60 million rows on separate machines](../../checks/ten-times-the-fleet-on-separate-machines.md#sixty-million-rows).

## How it showed

The three nodes stopped the rekey as designed, with about 200 MiB free. Within 90 s two disks were full, their state machines failed, and the cluster answered nobody.

## Cause

A node kept the partial result, 11 GB there, so that a retry could resume it. The reserve of 255 MiB lasted only seconds at 555 commits a second, and a node without free space [cannot collect](../open/full-node-cannot-collect.md).

## Fix

A bulk run on a node leaves an eighth of the store's size free. If it meets that reserve, the node deletes its files and requests a collection. It starts again once it has an eighth more free space than the failed attempt began with, or after ten times that attempt's duration and at least a minute. A node that must apply a switch keeps its result and retries at once, as before.

## Attempts that failed

None was built. Ending the upgrade would let one node's disk fail a rollout that a quorum can finish. A retry at every second would keep the disk at its reserve.

## Cost

A build that has met the reserve starts from the beginning, and one that would have fitted with less than that eighth to spare now waits for space. The upgrade stays pending until it is cancelled.

## Limits

A model that did not write the fix read it, and reproduced none of these.

- A node keeps a finished result, so a build that barely fits can still let the commits fill the disk. It leaves the larger reserve, however.
- A restart forgets the shortage, and the node builds up to the reserve once more.
- A brief shortage from another cause discards the whole progress, and the delay of the retry counts a wait in the queue of builds too.
- A follower that has discarded its result just before the switch must build it again, and applies nothing meanwhile.

## Tests

`storage/build_that_does_not_fit_keeps_node_disk_full`. The reserve's size has no test, because it exceeds the fixed one only for a store of gigabytes.
