# Forwarding commands to the fetch daemon

## Problem

In 0.1.0, `sql --commit` took 8.4 ms as a command and 3.5 ms in a running `serve`. For a sync it was 13.4 and 7.9 ms.
The difference is loading the program and running its code for the first time. Without a
[lent connection](connection-pool.md), a sync over TLS paid 14 ms more.

A forwarded command must still behave like a process: it ends when it is killed, it has its own streams and token, and no
third process can keep its clone locked.

## Where the command runs

| Option | Outcome |
|---|---|
| A thread of the daemon | Rejected on paper. A thread cannot be killed, so every loop would need a cancellation check. A paused daemon would hold the locks of several clones, and only killing it would free them. Streams and the current directory would have to become parameters |
| A fork of the daemon for each command | Rejected on paper. The daemon has threads, a TLS session cannot return to the parent, and each written page faults again |
| **Four worker processes, with one command each at a time** | Kept. The command code is unchanged, because a worker takes the client's stdout, stderr and current directory |

- **Cancellation.** The worker gives the client the write end of a pipe whose read end has `O_ASYNC` and
  `F_SETSIG(SIGKILL)`. The kernel kills the worker when the client exits, even if the worker is stopped. A client that finds
  its worker paused for 500 ms closes the pipe itself. Only a system call that is already running can outlast the client.
- **At most once.** The worker sends `Started` before the command has any effect. A client runs the command itself only
  if it has shut the socket down without finding that message. Otherwise it reports `in_doubt` or `unavailable`.
- **No queue.** A worker closes its listening socket while it is busy, so a client is refused at once and tries the next
  address. The backlog holds one client, so a paused idle worker costs one command 50 ms.
- **Two steps.** Sending the streams with the first message would save a round trip. They would then stay open in a paused
  worker's socket, and the client's parent would wait for the end of its pipe forever.
- **Trust.** The addresses are abstract, so they have no permissions. Both sides ask the kernel for the peer's user, mount
  namespace and root. The worker also compares privileges and limits. Its environment has no `ANABRANCH_TOKEN`.

## Where the client runs

The first guess was that forwarding from the one binary would be enough, since a small client had been estimated to save
only 1 ms more. That was wrong: 455 of a commit's 570 page faults also occur in `--version`.

The table has the range of three alternating rounds, each the median of 40 commands. They used the `dev` profile, which is
optimized but has twice the relocations of 0.1.0's release build, 100,000 rows on tmpfs, and one node on loopback without TLS.
The load average was above 100, so trust the counts. The machine has no instruction counter. A worker had no page faults.

| Command | Runs | Page faults | System calls, one run | Client's CPU, ms | Worker's CPU, ms |
|---|---|---|---|---|---|
| `/bin/true` | | 50 | | 1.4 to 1.5 | |
| `--version` | | 455 | | 4.5 to 4.7 | |
| `status` | In its own process | 513 to 515 | 166 | 5.4 to 6.0 | |
| | Forwarded by `anabranch` | 485 | 144 | 5.5 to 5.7 | 1.3 to 1.5 |
| | Forwarded by `anabranch-forward` | 102 | 116 | 2.8 to 2.9 | 1.4 to 1.5 |
| `sql --commit` | In its own process | 568 to 571 | 273 | 7.2 to 7.8 | |
| | Forwarded by `anabranch` | 490 to 492 | 144 | 5.6 to 5.8 | 2.8 to 2.9 |
| | Forwarded by `anabranch-forward` | 102 | 116 | 2.7 to 3.0 | 2.8 to 3.1 |
| `sync` | In its own process | 532 to 535 | 328 | 7.2 to 7.4 | |
| | Forwarded by `anabranch` | 486 to 488 | 144 | 5.3 to 5.9 | 2.5 to 2.7 |
| | Forwarded by `anabranch-forward` | 102 | 116 | 2.8 to 2.9 | 2.5 to 2.7 |

So both exist. Forwarding from `anabranch` costs about 1 ms more CPU time in total than not forwarding, and its gain is
the open connection. `anabranch-forward` saves 2.8 ms of that client's time. It did not take the name `anabranch`, because
a copy of that one file must keep working, and every other command would pay a second `exec`. It still links part of SQLite,
through the constructor of the `sql` crate, since it reads the clone's state with the `client` crate.

A worker's proportional set size was 4 MiB when unused and 8 MiB after 720 commands, with 8 open files.

## Left out

- **Open clones and node caches.** A worker opens the clone for each command. Its memory and files then do not depend on the
  number of clones, it holds no file that a collection has deleted, and it sees restores and changed permissions as a new
  process does. Keeping handles could save at most the 1.4 ms of a whole `status`.
- **Repeating a sync whose worker is lost.** The first run may have discarded a claim in doubt, and the second would then
  report success. The client reports `unavailable` instead.
- **Returning a statement that turns out to be large.** It has a worker to itself and writes straight to the client's
  stdout. A worker that is left above 128 MiB is replaced.
- **Terminals.** A worker is outside their job control, and a person does not notice the difference.
- **Requiring the same control group.** A daemon that runs as a service would never be used.

## The second round

On 100 hosts, starting, forwarding and exiting took 7.8 ms of a sync's 38 ms, more than its computing. Those machines charge heavily for
each page fault and each wake-up. `perf record -e page-faults` of a release build without LTO attributed the 424 faults of a process
that parses its arguments and finds no clone:

| Cause | Faults |
|---|---|
| Relocating 37,000 pointers of the position-independent executable | 184 |
| Building the argument parser | About 110 |
| mimalloc's constructor and the Rust runtime | About 40 |
| The loader, the libraries and the rest | About 90 |

| Change | Its own effect |
|---|---|
| Forward from a constructor that precedes mimalloc's, after a scan of the arguments for `-C` | A forwarded `status` has 316 faults. It had 485 in the table above, with more relocations. `anabranch-forward` has 101, and `true` 48 |
| Send the request with the connection, instead of waiting for `Ready` | Two wake-ups instead of four. It was not timed by itself |
| Build the worker's parser once | It was 10% of a worker's samples, or 0.4 ms a command |
| Map the executable when a worker starts, and again every 30 s | A worker's first sync took 2.4 instead of 3.3 ms of CPU time, in one run each. Its purpose is hosts that evict idle pages, where it was not measured |
| Forward a plain `migrate` | It saves the handshake. A long one occupies a worker, so the daemon adds workers while commands find none |
| Reconnect 1 to 3 s after a node closes an idle connection | Not timed. The first sync after a failover would pay a handshake and a redirect |

The two steps had existed because files in a paused worker's socket keep their readers waiting. The client now creates the kill pipe
itself and sends its read end with those files. A pipe that is still in a socket signals too, so the client's exit kills a worker that has
not even accepted it. The worker shuts its listener down before it accepts. Otherwise a second client could arm a pipe that nobody disarms.

"Repeating a sync whose worker is lost" is no longer left out. The objection was that the first run may have done something that only it
could report. All such effects are state writes, and since [the mark is an annotation](deferred-push-mark.md), a sync makes none before
its reply. The client compares the state's generation, and runs the command itself if that is unchanged. `sql` still reports `in_doubt`,
because it may have printed rows.

### What stands in the way

These are medians of 60 syncs of one standard commit, at 600,000 rows, with three nodes and TLS on loopback and tmpfs. The host had four
cores of a busy machine. The times include about 1.5 ms for Python to start a process, and have only the first two changes.

| Part | ms |
|---|---|
| The whole sync, through `anabranch`; through `anabranch-forward` | 10.1; 9.2 |
| Waiting for the remote | 3.1 |
| The worker's computing, with one `fdatasync` on tmpfs | 2.2 |

- **`anabranch` cannot forward as cheaply as `anabranch-forward`, so both stay.** Nearly all of the remaining 215 faults are relocations,
  which the loader applies before any code of the program runs. Only a fixed address removes them, and the same file is the node, which
  runs its clients' SQL in C code. `scripts/build-release --static` is for hosts that accept that.
- **The worker's 2.2 ms have no peak.** Applying the reply's entries is about a fifth, and so is opening and locking the clone. It
  makes about 220 system calls. Keeping clones open could save about 0.4 ms, and would bring back the problems listed above.

## The exact rules

The manual states these rules more briefly. Their details at commit 96a49a3e were as follows.

The daemon also keeps four worker processes with open connections, or one for a lazy clone, and up to twelve while they are all busy. On a clone of that store, `status`, `commit`, `sync`,
a plain `pull`, `push` or `migrate`, and `sql` with its statements as an argument are forwarded to an idle worker. They keep their own
output, exit status, token and author, and killing such a command cancels it as usual. Their CPU time and memory count
towards the daemon's control group. A command runs in its own process if any of these holds:

- `ANABRANCH_NO_FORWARDING=1` is set for it or for the daemon.
- Its stdout or stderr is a terminal, or its arguments exceed 64 KiB.
- All workers are busy, or the chosen one is paused or does not start the command within 500 ms.
- It differs from the daemon in its executable file, user, groups, umask, privileges, resource limits, nice value, CPU
  affinity, or mount, PID or network namespace.
- It differs in `HOME`, `XDG_CONFIG_HOME`, `USER`, `LOGNAME`, `TMPDIR`, `TZ`, or a variable that starts with `ANABRANCH_`,
  `LD_`, `RAYON_`, `RUST_` or `SQLITE_`. `ANABRANCH_TOKEN`, `ANABRANCH_AUTHOR` and the two variables above may differ.

Killing or pausing the daemon interrupts no command. If the worker itself is killed, or paused for half a second, it loses
its locks. `sql` and `commit` then fail with `in_doubt`. The others run again in their own process, or fail with `unavailable` if
the clone has changed meanwhile. If the worker was already printing, the error goes to stderr, and stdout may be empty or incomplete,
also with `--json`.
