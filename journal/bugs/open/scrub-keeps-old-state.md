# A scrub keeps the state at its start

A model found it by reading, after the restarted node of a rollout had [peaked higher than the others](../../decisions/bounding-the-peak-size.md). `storage/scrub_keeps_retired_versions` shows it.

A scrub has a lease on the node's whole state, and reads 200 chunks a second, so it lasts for hours on a large store. Every leaf that is replaced and every version that is retired meanwhile stays on disk.

No fix was attempted. The scrub takes an absent chunk for a lost one, so it cannot simply drop the lease. It should instead continue in the current state from a position, or read the segments in order.
