# A script ran again on a branch that `push --recover` had created

## Who found it
The independent check of the operator's tools, by a model.

## How it showed
A script's reply was lost, and a restore lost its branch. Another clone recovered the branch with the script's commit, and the agent's sync
then ran the script again.

## Cause
The recovered branch had its former ID and an empty table of requests, which the remote took for proof that the script had not run.

## Fix
A clone recovers a branch with the new change `RecoverBranch`, which marks the table as incomplete in the same Raft entry. The repeated
request gets `in_doubt`. Marking every new branch would have given that error to a first script that meets a failover. The mark is a second
`SetBranchId`, because a new Raft command must wait until all nodes know it.

## Cost
Recovering a lost branch needs upgraded nodes.

## Tests
`script_runs_twice_on_recovered_branch`.
