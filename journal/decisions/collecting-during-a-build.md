# Collecting garbage during a build

## Problem

A collection waits for every write guard, and a build held one for minutes. Meanwhile each compaction left garbage, so [a store grew to ten times its size](../bugs/fixed/build-stops-garbage-collection.md).

The guard did two things. It kept the build's input, and it kept the chunks that the build had written and that no checkpoint named yet.

## Options

| Option | Outcome |
|---|---|
| Drop the outer guard, and keep the one of each stage | Not built. A stage lasts as long as a scan of the table |
| A guard for each batch of tasks between two checkpoints, as the report suggested | Not built. One task can take minutes, as in the script, and a node's collector waits 5 s. Small stages and replacements have no checkpoint at all |
| Pin each batch of written chunks | Not built. Leaves are written long before their parents, so the pin would list every chunk, and each batch would need a sync |
| **The job writes only to segments of its own, and keeps their locks** | Kept. A collector already skips a locked segment, also one of an earlier release, and a lock dies with its process |

The owner pins the input: a store by the reference `source-`, and a node by the build's state file. At the end the job takes a guard, releases its locks and publishes the result.
A collector that condemned its segments earlier has skipped the job's, and a later one waits for that guard.

## What the first design missed

- **The removed files stay open.** A view keeps every segment that it has seen, so `du` would have shrunk and `df` would not. A job's view now closes removed segments each second, and so does that of a process that waits for it.
  That is safe only because all that they read is pinned. A command's own view keeps the segments that existed at its start.
- **Another process can remove the store's reference,** as a repair does. The job compares it under the final guard, and discards its run if it has changed. The command then runs the migration under its guards, as before.
- **Chunks move between pins.** On a node, the result passes from the checkpoints' pins to the build's. A collector reads pins one by one and could miss both, so registering a pin now records its roots for a running scan.
- **The threshold.** Locked segments would make a collection due that cannot free them, and a collection during the build would count them as live before the build does. The threshold therefore leaves them out, and a finished build adds exactly their size.

## Small work

A job creates a segment at its first put, and a daemon propagates twice a second. Its bulk writer buffers 4 MiB, which it writes only after the job has ended, so a small propagation still goes to the shared segment.
A node propagates 20 times a second. It first tries under its guard with a work budget, and starts a job only if that is exceeded.

## What is left

A compaction, a composition, a download and a command's propagation still hold a guard for their duration.
