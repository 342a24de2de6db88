# A delayed request acted after its command had ended

## Who found it

The cluster report and the leads report, by models.

## How it showed

`remote/delayed_delete_branch_removes_new_branch`, `remote/delayed_upgrade_publishes_aborted_migration` and
`remote/delayed_unfreeze_ends_later_freeze`. One connection had 4 s of latency. The client repeated its request
elsewhere, or was interrupted, and the user went on. The first attempt then deleted a newer branch with an acknowledged
push, published a cancelled `DELETE` migration, or ended a later freeze.

## Cause

Only pushes were fenced. The other requests were idempotent, which makes an immediate repetition safe, but not one that
arrives after an opposite command.

## Fix

The 13 requests that change the remote became variants of one type, `Change`, which cannot be sent without a fence.
Their handlers reach the pipeline only through `FencedChange`. The replicated state keeps the last 1,024 changes, each
with its fence's ID, its subject and its outcome. [The protocol](../../../docs/internals/protocol.md#changes) has the rule.

A change without effect is recorded too, since `cancel-upgrade` must supersede an upgrade that has not arrived yet. A
refusal is recorded, so that a refused retirement cannot succeed later. A membership change is not a command of the
state, so its fence is recorded first, under a lock that the leader holds until the change has ended, and the change is
never forwarded to another leader.

## Attempts that failed

None was built. An ID for each branch and an epoch for each upgrade would have needed a separate rule for each request.
Single-use tickets in the leader's memory need no format change, but a retry after a failover could then apply twice. A
time limit would make safety depend on clocks.

## Cost

Each change takes one more round trip, and a refused one takes a Raft entry. Neither was measured. Pushes and pulls are
unaffected. The protocol, the checkpoint and the Raft log are at version 3. A call that stays unanswered while 1,024
other changes are recorded can still be applied twice.

## Tests

`crates/server/tests/remote/delayed_changes.rs` delivers recorded attempts after the opposite command, after a restart,
and after a refusal.
