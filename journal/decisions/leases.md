# Leases instead of hard-linked pins

## Problem

In 0.1.0 a clone's pin was a hard link to its state file, or the file's path where a link was impossible. Both were wrong.

- `cp -r snapshot/. store` wrote through the link. It rolled the clone back and lost its unpushed commits.
- A path means something else in each mount namespace. A collector in one container removed the chunks of a clone in another.
- The collector had to read every clone's state file, so clones could not be private while a group shared their store.

The link had one virtue, which had to stay: a pin update cost no `fdatasync`.

## Options

These were compared by reasoning, and only the last was built.

| Option | Defect |
|---|---|
| A synced file with the roots | A third `fdatasync` in each pull |
| The roots as a record in the store's segment, under the pull's own sync | A pull whose entries another process has applied makes no sync in the store today, and would gain one |
| An unsynced file, and a download if it turns out to be stale | After a power loss, a completed pull could be unreadable offline |
| A read-only link | Root, and `cp -f`, ignore the mode |
| **An unsynced file that counts only in the boot that wrote it** | A collector keeps more than necessary after a reboot |

While the host runs, the page cache makes an unsynced lease exact. After a reboot, the collector reads the clone's state file
if it can. Otherwise it does not know the roots, but it knows that they are in the segments that exist, and it keeps those (a
*hold*). Younger segments are collected as usual. The same rule covers a torn lease, a restored store, and a 0.1.0 path pin
that leads nowhere, so none of them needs code of its own.

## Is the clone deleted?

Only a link count proves a deletion, so the link stays, but to an empty file. A copy of the store also has a link count of 1,
so the link's name holds its own inode number and birth time. Across mounts, nothing distinguishes a deleted clone from one in
a stopped container. Comparing the parent directory's inode would handle deletion but take a move for one. Those leases time out.
The 7 days are a guess at how long a container may be stopped; the hour under low disk space exists because a fleet of
short-lived containers leaves a lease on nearly every state. A wrong expiry costs a download and loses nothing.

## Release 0.1.0 on the same store

The first plan was to raise the version of the `control` file. A 0.1.0 collector that already waits for its lock writes both
fields of that file again, at version 1. It does fail on a path pin of another version, in the same listing in which it would
miss the leases. `pins/sentinel.path` is such a pin. With the real 0.1.0 binary on a converted store, `gc`, `gc --auto` and
`verify` failed with the format error, and unconverted clones still read.

I also planned to replace each state file by a new inode. Removing the store's link is enough. The order is lease, link, state.

## Open handles

A handle cached its workspace by generation. A restored clone repeats generations, so `serve` overwrote a newer state with an
edit of a discarded one. A handle now also compares the record's checksum and the inode behind the path. Before a write it
compares the change times of two files that Anabranch never modifies, one in the clone and one in the store, and reopens its
stores if either differs.

A restore in place also leaves newer references beside older segments. The first version noticed that only through a clone's own
lease, so every clone verified the whole store, and a new clone trusted a dangling mirror. The store now records the change time
under which its references were last verified.

That version took a new inode of `pins/sentinel.path` for a complete copy. In 72 random sequences of 140 steps with the real binary,
which mixed `cp`, `tar`, `mv`, `gc`, commits and migrations, 10 ended with `missing` instead of a download:

| Restore | Why it was missed | Remedy |
|---|---|---|
| `tar` over the store | It gives each file a new inode | The record also names the inode of `segments/`, which `tar` keeps |
| `cp` over a store that was itself a copy | The old record, with its foreign inode, replaced the current one | A record is named by its hash, so two records show a mixture |
| A copy that 0.1.0 wrote | It has no sentinel, so none was overwritten | The fingerprint is that of `coordination`, which every release creates |
| The same, with a clone on another mount | Its old path pin came back and was trusted | A clone without a lease always checks its chunks |

A store inside a clone had no such record at all, although restoring the clone in place overwrites it. It now has one.

Verifying every copy in full would be simpler, but each start of a container would then read its whole store. Attributes cannot
show a mixture that was copied again before its first use, or a restore that skips the empty file. Those need `verify --repair`.

A test expected a clone with an expired lease to fail offline. It did not: the repair rewound the store's mirror. The test now
removes the mirror too.

## Cost

System calls on files of one command on a shared store, counted with `strace -f`:

| Command | 0.1.0 | Check at each open and each load | Check at each load | `fdatasync`, all three |
|---|---|---|---|---|
| `sql SELECT` | 77 | 98 | 85 | 0 |
| `sql --commit` | 148 | 177 | 164 | 2 |
| `sync` | 203 | 232 | 219 | 3 |
| `pull` | 195 | 222 | 212 | 2 |

A clone's first command in each boot also acquires its lease and writes its state, with syncs. That was not timed.

The test of whether a cached state is current, which starts each transaction, is now one `statx` and two small reads. In three
alternating loops on a heavily loaded machine it took 3.5, 3.3 and 3.2 µs. A model of the former test, one read of a page and its
decoding, took 1.7, 1.7 and 1.5 µs. One `statx` alone would do if change times were exact, but before Linux 6.13 they advance only
once a tick.

## Evidence that each part is needed

| Removed | Failing tests in `crates/store/tests/store/leases.rs` |
|---|---|
| Holds | 4 of 9 |
| Extending the lease before the write of the state | The crash at any step of an update |

## Log and delta files

This section is a design for mirrors that was never built.

A store that keeps an entry log and delta files beside its trees needs no other mechanism. The payload of a lease is opaque to
the store, and can name the clone's entry and its deltas. `read_lease_payloads` returns `None` for a lease that may be stale,
for which a collector keeps the log, as a hold keeps segments. The payload changes only after the state does, so it is a lower
bound of the entry of a clone that moves forward. A clone that moves back must write the lower entry first.

## The exact rules

The manual states these rules more briefly. Their details at commit 96a49a3e were as follows.

| The clone | Its lease |
|---|---|
| Is on the same mount as the store | Lasts until the clone is deleted, wherever it is moved |
| Is on another mount, and the collector can read it at its last path | Lasts |
| Is anywhere else, such as in another container, or was deleted from another mount | Ends after 7 days without use. That is one hour while the free space is under half the size of the store |

After a reboot, the lease of a clone that the collector cannot read may be outdated. Until that clone is used or its
lease ends, a collection frees only data that was written after the first collection since the reboot.
