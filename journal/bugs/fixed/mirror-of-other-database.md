# A pull took the rows of another database with the same ID

## Who found it

The clone and cluster reports, by models. The leads report found the recreated database.

## How it showed

`clone/pull_takes_mirror_of_restored_database` and `clone/pull_takes_rows_of_restored_copy`: a clone of production pulled the commits of a restored copy that shared its store. `clone/remote_revision_reads_recreated_database`: `origin/main` read a database that had only the name in common.

## Cause

A restored backup keeps its database ID, and mirrors were named by that ID and the branch. A pull accepted whichever mirror another process had advanced to the reply's *index*. Separately, resolving a remote revision overwrote the known database ID instead of comparing it.

## Fix

A pull returns a mirror only if its own remote has confirmed the ID of the last entry. The reply usually shows that; otherwise one more request asks. A mirror that fails this is removed and downloaded again. A remote revision and a download compare the database ID.

Mirrors are also named by URL, because an offline `origin/main` has no remote to ask, and because two databases would evict each other's mirror at every pull. A URL without a mirror starts from one of another URL after the remote has confirmed it, so neither `set-url` nor the upgrade needs a download. A collection removes a mirror that one of another URL has passed.

## Attempts that failed

None. Checking only that the mirror contains the reply's entry was rejected on paper: a restored copy that is merely ahead passes that check.

## Cost

One more read request when another process has moved the mirror past the reply, or when the pull ends before an upgrade. Clones that list different addresses of one cluster no longer share the work of a pull. After the upgrade or `set-url`, `origin/main` needs one contact before it works offline. Speed was not measured.

## Tests

`crashes/restored_databases.rs` interrupts a pull by the other clone's at every third file operation, with separate and with equal mirror names. `sync/remotes.rs` has the recreated database.
