# A claim, a settlement or a migration blocked its clone while it waited for the remote

## Who found it

The report on admitted faults (K31).

## How it showed

`claim_blocks_local_commit`, `settlement_blocks_local_commit` and `migrate_pull_blocks_local_commit`: with a paused remote, each
commit of the clone waited for the whole retry timeout.

## Cause

These three operations kept the clone's lock, because they change the clone according to the remote's answer.

## Fix

A settlement and the pull inside `migrate` release the lock as a sync does, and restart if the branch has gained more than
commits. `migrate` checks its marker again afterwards. `reset` and `migrate abort` fail with `cancelled` if another process wrote
meanwhile, because they would discard a commit that their user never saw.

A claim keeps the lock for 1 s of each request, so that transactions normally follow it. After that, transactions and `commit`
proceed, and see the claim as in doubt. Every other writer, including a second claim, waits for a further lock that the claim
holds. A claim that was overtaken pulls, so that its caller reads its rows.

## Attempts that failed

Releasing a claim's lock at once was rejected on paper. A second claim would have been refused instead of waiting, a concurrent
sync would have taken the claim's outcome, and a commit on the claimed row would have conflicted with it in ordinary use.

## Cost

Each claim starts one thread; this was not measured. During a slow claim, a write to its local tables is refused instead of
waiting, and a commit on its rows can conflict with it. The claim then ends with `in_doubt`. Commands that fetch a remote revision
or old history still do so under the lock.

## Tests

`waiting_claim_blocks_no_commit_and_precedes_other_claims_and_syncs`,
`settlement_blocks_no_commit_and_discards_none_that_was_made_meanwhile`, and the three scripts. The pull inside `migrate` has only
its script.
