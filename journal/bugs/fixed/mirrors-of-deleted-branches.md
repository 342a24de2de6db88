# A store kept the mirror of every branch that it had ever pulled

## Who found it

The independent check of a client host, by a model.

## How it showed

`storage/store_keeps_mirrors_of_deleted_branches`: eight task branches were pushed and deleted, and so were their clones. After `gc`, the store still had all their rows.

## Cause

A mirror's reference was removed only when all clones had left its schema version. Each such reference keeps a whole state of the database.

## Fix

A lease now names the upstreams of all branches of its clone. A collection removes the mirrors of a branch that no lease and no pinned state names, and that no daemon follows.
If it cannot tell the upstreams of some clone, it removes none. That holds for a lease from an earlier release or boot, until its clone next pulls or the lease ends.

`clone`, `fetch` and a read of `REMOTE/BRANCH` keep a branch's mirrors for the lease timeout. Otherwise a store whose clones are all short-lived could lose `main` between two of them,
and an offline read would lose the last fetched state.

## Attempts that failed

Three designs were rejected on paper.

| Design | Reason |
|---|---|
| Expiry by the last use alone | The mirror of an idle clone's upstream is the evidence of what a copy of that clone has pushed. Every task branch would also stay for a week |
| Deriving the branches from the leases' roots | Branches share their history, so the log of a task branch contains the state that a clone of `main` pins |
| Asking the remote which branches exist | A collection needs no network, and an abandoned branch need not be deleted |

## Cost

A write that changes a lease also reads the clone's branch list, if it has several branches. A lease grows by 33 bytes for each upstream. `clone`, `fetch` and a read of a remote branch write one small file, without a sync.
An earlier release cannot decode the new payload, so its collector may drop the caches of a version that such a clone still has.

## Tests

The script, and `mirror_is_removed_once_no_clone_has_its_branch_or_has_recently_read_it`.
