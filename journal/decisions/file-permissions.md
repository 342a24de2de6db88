# File permissions

## Problem

Files had the modes that the umask gave, so every user could read the rows in a node, a backup or a clone. Private files must not
break a store that several users share.

## Options

These were compared by reasoning, and only the last was built.

| Option | Defect |
|---|---|
| A setting in the store, like Git's `core.sharedRepository` | Existing shared stores lack it, and break at their next segment |
| Each new file takes the mode of its directory | Under umask 002, or in a container volume of mode 777, everything would be open again |
| **Private everywhere; inside a store, open to whoever may write `segments`** | Users who only read another user's store lose that access |

A new store gets a writable `segments` only in a directory with the set-group-ID bit, which no umask produces.

The umask also applies to the mode that `open` is given, so a shared file needs a `chmod`. Between the two calls another user
would fail on the new segment, and after a kill it would fail for good. A shared file is therefore created under a temporary
name and renamed. As in SQLite, root gives its files to the owner: under 0.1.0 the owner could still read the segments of a
`sudo anabranch gc`, and with private modes that command would have locked the owner out.

## Mappings on a full disk

`gc` had ended with SIGBUS on a full tmpfs, although a segment allocates its index before it is used. I expected a failed
allocation to leave a hole. Sixty updates and collections at twelve levels of free space gave no signal, and neither did a store
copied with `cp -a`. One copied with `cp --sparse=always` gave it in both of two runs: on tmpfs even a load from a hole needs a page.
Whether the first report had that cause is not known. The range is now allocated again directly before it is mapped on tmpfs, and
before the first store on any file system. If that fails, or the file system copies on write, the segment uses `pread` or `pwrite`.
