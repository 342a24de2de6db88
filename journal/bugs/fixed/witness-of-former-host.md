# The witness on a former host hid a rollback

## Who found it

The cluster report had it as a lead, and the leads report reproduced it. Both are by models.

## How it showed

`remote/witness_of_former_host_hides_rollback`. A voter ran on a standby host under its address, and acknowledged a push
with one other voter. It was then started on its first host again, formed a majority with the third voter, and the push
was gone.

## Cause

The first host still had the old disk and a witness that matched it, so the node trusted its log without asking anyone.
Nothing on that host can tell this from a plain restart.

## Fix

The other voters remember. A start on the standby host has no valid witness, so it already had to hear from enough
voters to intersect every majority. It now also gives them a new incarnation number, which they store before they
answer. A start with a valid witness first asks a majority, which it needs anyway. One of those has the later number,
and the node then verifies its log as after a reboot.

The witness holds the number too, so a log that was copied back from the standby host does not pass as current. A voter
that joins with an empty log copies the numbers from its peers.

## Attempts that failed

None was built. A new node ID for each start without a witness cannot work when all machines reboot. A new era of the
term for each would need no stored state, but would cause an election at every reboot.

## Cost

A restart takes one more round of probes, which lasts up to 2.1 s while a peer is silent instead of down; not measured.
A reboot costs each peer one sync. The Raft log and the witness are at version 3. A sole voter has nobody to ask, so
only receipts protect it. A voter that has just joined lacks the numbers until its first probes are answered.

## Tests

`witness_of_a_former_host_does_not_prove_its_disk_current` in `crates/consensus/tests/cluster/disk_faults.rs`.
