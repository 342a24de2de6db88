# Batches of the fetch daemon

**Superseded in part.** The batches remain. Since [mirrors have deltas](mirror-deltas.md), the daemon stays registered between them.

The daemon asked for more entries as soon as it had applied the last ones. At a high commit rate it therefore synced the
disk as often as the disk allowed. At 2 million syncs an hour, 0.1.0 made 4,300 writes a second on each host.

| Option | Outcome |
|---|---|
| Buffer entries in the daemon, and let a pull ask it to apply them | Not built. It needs a channel from every process, also those of other users and containers, and the pull still waits for the same work |
| **Start at most one batch in 100 ms, and leave the entries on the remote until then** | Kept |

Between batches the daemon gives up its [registration](waiting-for-a-mirror.md). A pull then receives the missing entries
in the reply that it needs anyway, and applies them without waiting. At 1,100 commits a second these are 55 entries on
average, by arithmetic. After an idle period the daemon applies an entry at once.

A test bounds the number of batches. The effect on disk writes and on latency was not measured by itself.
