# Starting the fetch daemon automatically

## Problem

With default settings a sync took 28 ms over a 3 ms link, and 14 ms if the user had started `fetch --follow`. Without a daemon
a sync makes four round trips instead of two, and applies every entry since the store's last sync. A daemon that nobody has asked
for must also end by itself, serve any number of branches and tokens, and leave no trace in the command that starts it.

## Which commands share a daemon

| Option | Outcome |
|---|---|
| One daemon for each environment, as the workers' addresses are | Rejected on paper. A harness that gives each command its own `TMPDIR` would start five processes for each command |
| A lock file in the store | Rejected on paper. It changes the store for a read, is copied with it, and cannot carry a message |
| **An abstract socket, named by the system user and the store's inode** | Kept |

The command that binds the socket passes it to the new daemon as stdin, so eight concurrent commands start one process. The
daemon keeps the store's directory open, because ext4 gives the inode number of a deleted directory to the next new one.

One daemon can have the wrong environment, such as that of a provisioning script. Each message therefore carries a hash of what
forwarding requires to be equal. After three consecutive commands with another hash, and 30 s without a matching one, the daemon
exits and the next command starts its successor. Commands on a terminal do not count, since they are never forwarded.

## What it follows

The daemon has no configuration. Each command, or the worker that ran it, sends its clone, remote, branch, leader and resolved
credentials after its result is delivered. The daemon starts a thread for a new pair of URL and branch, and tells the workers to
connect. A revoked token ends that thread, and the next message replaces it. The thread reads the clone's state once and then opens
only the store. It at first kept the clone open, as `fetch --follow` does, and an independent test could then not unmount a sandbox's volume.

Workers used to ping through the daemon's clone with the daemon's token, and did not accept commands meanwhile. They now ping in a
second thread, for the tokens that the daemon names. No token is in any environment.

## Traps

- A child inherits every descriptor without `CLOEXEC`. Under `flock FILE anabranch sync` the daemon would hold the lock for
  30 minutes, so it closes them.
- `strace -f` waits for all descendants, so a traced command starts no daemon.
- Until the daemon calls `listen` itself, the kernel names the starting command as the socket's peer. `daemon stop` must not signal it.
- An automatic daemon has no stderr. A log file in the store would change its contents and ownership rules, so the last 20
  messages stay in memory for `daemon status`.

## Libraries

A program that uses the library keeps its own connection, so it needs no worker. It does need the followed mirror, compaction and the
prepared upgrade. A thread in each program would give a host as many followers as programs, and short programs none. The Python package
therefore runs `anabranch daemon start` at most every two minutes, and a Rust program can do the same.

## Lazy clones

`fleet sandboxes --rows 600000 --sandboxes 300 --lifetime 20`, one run on eight cores and tmpfs, with a round trip of 30 ms. The machine was busy.

| Operation | Samples | Round trips: p50, max | p50, ms | p99, ms |
|---|---|---|---|---|
| Sync | 990 | 1, 1 | 48 | 172 |
| Upgrade with ten pending commits | 210 | 8, 8 | 606 | 1,142 |
| Empty directory until a claim | 300 | 15, 33 | 502 | 940 |

Every sync takes one round trip, so the rest of its p99 is not the network's. The nodes rekeyed on the same eight cores as all sandboxes and
their proxies. That is the likely cause, and it was not profiled. The first claim still opens its own connection, because the daemon starts
only when `clone` ends.

## Result

`benchmarks/compare-write 3 --samples 150` ran the last commit without this work, fb40113a, alternately with a build that has it and the
other changes of the sync's path. The [journal](../checks/measurements-before-0.3.0.md#one-write-against-postgresql) has the method. These are three medians, in ms.

| | Before | After |
|---|---|---|
| `sql --commit --sync`, with default settings | 34.1, 32.6, 35.8 | 20.1, 20.7, 20.9 |
| The same write through `serve` | 16.1, 15.9, 17.0 | 16.3, 16.7, 17.0 |

`serve` gains nothing here. It already had its connection, and on tmpfs the two saved `fdatasync` calls cost nothing. Its 4 ms above PostgreSQL
were not profiled. On a disk the comparison was not run.
