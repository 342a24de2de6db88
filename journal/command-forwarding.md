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
