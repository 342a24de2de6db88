# Old disks with old memberships, and histories that have diverged

## Problem

[The first recovery protocol](disk-loss-safety.md) bounds what a restarted node has promised by asking the voters in
its log. Three scripted scenarios showed what that leaves open:

1. A cluster grew from one voter to three, and the first node's disk was restored. Its log named nobody to ask, so it
   elected itself and acknowledged pushes that the other two never saw.
2. The default witness was in the node's directory. Restoring that directory restored the proof along with the data.
3. On separate machines there was no default witness. With one voter dead, a clean restart of another stopped the cluster.

Beyond those, nothing compared histories. Whichever had the higher term overwrote the other.

## Where the witness is

| Option | Result |
|---|---|
| Beside the data | Scenario 2 |
| None | Scenario 3 |
| `XDG_RUNTIME_DIR`, or else `/run` | Rejected. A node that is started by systemd and then from a shell would use two files, and the older one would vouch for an older disk |
| `/dev/shm`, named by cluster ID and address, valid for one boot | Chosen |

I first wanted to name the file after the data directory. A node that moves from directory A to B and back to its old
copy in A would then find a matching witness. So the name identifies the node, and the directory is inside the record:
a witness of another directory proves nothing.

## Evidence that a log is old

I started with a design in which the witness holds the whole membership. It is unnecessary. Nothing is committed without
a sole voter, so any committed entry that it lacks proves a rollback, whatever the entry is. The witness, peers and clients
all supply the same thing, a log ID, and the node records it in its log. It then waits until another node has that
entry. It needs no addresses, because the members of the newer membership call it, and it probes whoever calls.

- **The witness** names the last committed entry. My first version used its promised position, and the simulation broke
  that twice. The position includes the floor, so a plain restart looked like a rollback. And I had to ignore the evidence
  whenever the peers' answers looked sufficient, because the entry might be uncommitted. That lost writes after a change from
  two voters to one, which openraft commits without the departing voter.
- **A client** shows a receipt: a log ID with a code that only nodes can compute. Treating a client's unknown history entry
  as evidence would let any reader stop a node, and is wrong after a restore from a backup. Letting the client name
  addresses would send the node credential wherever it says. A receipt for the last membership alone would have needed no
  write in each sync, but misses a sole voter that never grew. The cost is 40 bytes each way and one unsynced write.
- **A peer** needs time to call, so an unproven sole voter waits for two silence timeouts. I exempted the first start,
  to keep `cluster up` fast. The simulation then restored a directory with an unused bootstrap marker. Now
  `cluster init` writes the witness of a sole voter, and there is no exemption.

## Keeping two histories apart

Probes, vote requests and a leader's first append carry a summary: the first log ID of each leader, the last entry, and
the last committed entry. It tells whether one log contains another's committed entry, also after a purge. That needed
three more pieces.

- **Unique log IDs.** A restored sole voter would be elected in the same term as in the run that it has forgotten, and
  write other entries under the same IDs. So an unproven start skips a random number of terms, up to 2^20.
- **Knowing what is committed after a crash.** A synced record would add an `fdatasync` that the next push could wait
  behind. Instead the next batch carries it, and the seal carries it without a sync. That survives a kill. A power
  loss can lose it for the last batch.
- **Generations.** That gap matters most in `cluster recover`, whose lost voters have typically lost power. The forced term
  therefore starts a generation. A returning log that is greater than the one that was kept counts as committed.

A node answers a message from a diverged or earlier history with an error, not with Raft's rejection. The rejection
carries the higher term, with which the old majority could elect a leader that outranks the new history.

## The operator's command

A flag of `server` would stay in a unit file, and a marker file would end up in a snapshot. The command is a request to
the running node. I planned two modes: skip the wait if the survivors are a quorum, and rewrite the membership if not. The
second covers the first. The greatest log becomes the sole voter, and the ordinary promotion of learners does the rest.

## Not done

The cost of the additional writes on the push path was not timed. A restored memory snapshot stays undetectable.

## The exact rules

The manual states these rules more briefly. Their details at commit 96a49a3e were as follows.

A witness knows only its own host. Each start without a valid one therefore begins a new *incarnation* of the node, whose
number the answering voters store. If that majority reports a later incarnation than the witness has, the node has run
elsewhere meanwhile, and it proceeds as after a reboot. Every node learns the voters' numbers after each change of the
membership. A voter whose log write fails or hangs answers too, after `election_timeout_max_ms`, and removes its own witness
until the number is durable.

By default the witness is in `/dev/shm/anabranch-UID` and is valid for one boot. No copy of the node's directory or
disk includes it, so a machine that is restored from a disk snapshot asks its peers. If that directory cannot be used,
the node logs a warning and asks its peers at every start. A node whose `listen_address`
has another port than its `address` may be a copy. It uses a separate file for that port, unless its data directory
already owns the usual one.

A node that is one of two voters takes the same precautions, because it can remove the other without its knowledge.
If the cluster has grown since, the node then rejoins it. Otherwise it waits for `cluster recover`.

### Diverged histories

Before a node follows a leader or votes for a candidate, it checks that their log has every entry that it knows to be
committed. Two histories therefore never overwrite each other, and the node that is left without a leader
raises an alarm. After `cluster recover`, the term jumps by about 2^48, and any entry
beyond the log that was kept counts as committed. A node whose extra entries hold no write rejoins by itself.
