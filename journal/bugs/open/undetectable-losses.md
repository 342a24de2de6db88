# Losses that a cluster cannot detect

The journal report, by a model, lists four losses as K20 to K23. This file argues which of them no protocol can detect.
Each argument gives a harmless history in which every reachable node has the same state as in the harmful one. A node
must act alike in both, so it can only avoid the loss by also stopping in the harmless history. Nothing here was
model-checked.

| Entry | Harmful history | Harmless history with the same state | Price of stopping in both |
|---|---|---|---|
| K20 | A sole voter's machine is restored, and no peer or receipt reaches it | It lost power at the time of the snapshot | A single node never starts by itself |
| K20 | A memory snapshot is restored, and no node with a later state is reachable | The machine was paused | No node could ever act, since a pause can come at any instruction |
| K21 | A and B acknowledge a write that C lacks. A is emptied, and B is rolled back and rebooted | The write was never sent, and A alone lost its disk | A reboot of all nodes with one bad disk needs an operator. The write is on no disk either way |
| K21 | A, B and C of five acknowledge. A and B are rolled back and rebooted, and C is down | The write was never sent, and A and B rebooted | Five voters stop after two reboots until the voter that is down returns |
| K22 | A configured witness is restored with the data, and no node with a later state is reachable | The node was stopped at the time of the copy | The witness is useless, and every restart needs the answers of a reboot |
| K22 | A power loss erases the mark that the last batch was committed, or the log is damaged | The leader failed before it committed that batch | A follower could never truncate an uncommitted entry |

K23 is the deletion of a sole voter's segment files, followed by a stop before the repair has copied them from its open
descriptors. No copy is left then. That loss is detected: the node checks that its store has all files, and requests
that need a lost chunk fail.

## What is a choice

- In the case of five voters, C still has the write, so waiting for it saves the write. The cluster at first did not wait. It
  [now does](../fixed/two-rollbacks-of-five-voters.md).
- A second sync for each commit would shorten the time in which a power loss erases the mark. It would not remove that
  time, because a follower learns of a commit after the client does.
- K22 also names a log that is more than 1,024 leaders behind. That is a bound on the size of a log summary, and not
  inherent. It matters only after two histories have already diverged. It is not fixed.

The overflow of the term is [fixed](../fixed/repeated-fence.md).
