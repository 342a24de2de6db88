# Nothing bounded the number of different migrations on a store

## Who found it

The independent check of limits, by a model, as part of its design. It has no script.

## How it showed

By reading only. Each migration runs once for a store, but each of a host's clones and daemons can run another one, with up to 1 GiB each.

## Cause

The lock of a run is named after its chain hash, and the memory limit belongs to a process.

## Fix

A run or a propagation of the store's result that reads at least 100,000 rows takes one of four slots of the store. The holder has a heartbeat, so a paused one loses its slot after 10 s.
A waiting process reports the wait and can be cancelled. It keeps the heartbeat of its own migration, so its waiters do not replace it.

## Attempts that failed

A single slot was rejected on paper. One agent's slow trial would then hold every `migrate` of a rollout, and a daemon's build at idle priority would hold commands.
Dividing one limit among the running jobs was rejected too, because a stage cannot shrink the buffers that it has.

## Cost

A fifth large migration waits. The bound is four times the memory limit, not one. Compactions, compositions, `migrate check` and the propagation of a clone's own work take no slot.

## Tests

`only_large_work_waits_for_a_slot_and_releases_it_afterwards`.
