# A settlement or a migration blocked its clone while it waited for the remote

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

A claim releases the lock too, but holds one of its own, for which other writers wait. Once it has taken 250 ms, plain DML runs on trial. It is kept if it wrote no row
of the claim, if the claim merges with its result, and if that merge changes nothing that it read. It then has the same effect before and after the claim. Any
other outcome, an error included, discards the trial, and the statement waits and runs again. A claim that was overtaken gets its rows by a pull.

## Attempts that failed

In 6b83b65 a claim released the lock after 1 s. Transactions and `commit` then proceeded and saw it as in doubt, while all other
writers waited for a further lock. Its tester, a model, paused the remote for 2 s: a transaction then took the issue that its own
clone was claiming, and every sync conflicted (`slow_claim_conflicts_with_own_clone`). A write to a local table of the claim was
refused (`slow_claim_refuses_local_table_write`). That is worse than a wait, so this part was undone.

## Cost

Explicit transactions, and statements that return rows, still wait for a claim. A `reset` or an abort can need a repetition. Commands that fetch a remote revision or old history still do so under the lock.

## Tests

`settlement_blocks_no_commit_and_discards_none_that_was_made_meanwhile`,
`independent_writes_go_ahead_of_a_waiting_claim_whether_it_wins_or_loses`, `writes_that_depend_on_a_waiting_claim_follow_it` and the scripts. The pull inside `migrate` has only its
script.
