# The IDs of copied clones

## Problem

The remote keeps one record for each clone ID, and `retire-version` trusts those records. Release 0.1.0 recognized a copy by
the inode number of the state file. A disk image keeps inode numbers, and so does a restore in place. One copy then reported the
new schema version for all, the old version was retired, and another copy could not deliver its commit.

## Options

These were compared by reasoning, and only the last was built.

| Option | Defect |
|---|---|
| Add the machine ID | Images often keep it, and containers have none or their image's |
| Add the boot ID | Each reboot leaves a record that blocks retirement |
| The remote notices a generation that goes back | A copy can overtake the original before its first contact |
| A random token that each sync replaces | Contacts are not replicated at once, so a node failure would look like a fork. A fetch would have to write the state |
| **A new ID on any doubt, with a list of former IDs** | Up to 16 former IDs in each request |

Some differences prove a copy: the state file's birth time (or else its inode number), the modification time of a file that Anabranch never writes, and
the machine ID after a boot. The clone then starts afresh. Others happen to originals too: the boot ID, the device number,
and the change time, which `chown -R` sets on each start of a Kubernetes pod. The clone then takes a new ID and sends the former
one with its last generation. The remote removes the former record unless it has seen a later generation under it.

The inode number first counted as proof everywhere. A restarted container on an unprivileged overlay mount then got a second
record, because only the birth time survives that mount.

The push epoch stays under the first ID. A request from before a reboot can still wait in a paused node, and only a settlement
under its ID excludes it.

## What cannot be detected

- If an image keeps the machine ID and its original has made no contact since, the first copy replaces the original's record.
  The original's next contact adds it again.
- Copies of a memory snapshot have one boot ID, and share an ID until they reboot.
- After more than 16 reboots with local work and no contact, a stale record stays. That errs toward refusing a retirement.

## The exact rules

The manual states these rules more briefly. Their details at commit 96a49a3e were as follows.

| Event | What happens |
|---|---|
| A clone's machine reboots, or starts from a disk image | It takes a new ID. That replaces the former one in `remote clones`, unless another copy has used the former one since, or `/etc/machine-id` has changed |

After a copy, a restore or a reboot, a clone cannot know whether it had sent its unpushed commits. Until it next
reaches the remote, `reset` to another revision, `branch NAME` and `migrate abort` therefore need the network. The same holds
in another mount of the clone's file system, such as in another container, if the fetch daemon, `serve` or the library wrote last.

A download keeps the clone's commits, uncommitted changes, branches and local tables. It forgets a stopped merge, so
repeat the command that had stopped. If the remote's address has changed, run `remote set-url` first.

Each branch is restored from any remote branch that has the entry which it last pulled. If that entry's schema version
is retired and the branch has migrated since, it continues from the remote's upgrade instead. A branch that no remote
can restore does not affect the others. It keeps its commits and its schema, and reading its rows fails.
`verify --repair` tries it again, and names it and the cause:
