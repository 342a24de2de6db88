# A checkpoint kept the chunks of a root that a test had expired

**Found by** a model tester, in one run of `statement_on_an_expired_root_fails_until_a_sync_which_delivers_all_work` on a loaded machine.

**How it showed.** The scan succeeded after `TestCluster::expire_roots`, although it must fail with `root_expired`. It did not repeat in about 50 runs under load.

**Cause.** The helper forgot the roots and collected garbage. A node writes a checkpoint every 45 to 60 s, and one that was written while the clones' root was the head has the same trees.
Only a slow run reaches it. A checkpoint at that point gave the same failure. The state of a lagging follower can keep those trees too. The product is right to keep them.
A first guess, that the collection overlapped an automatic one whose files were still open, was wrong: that one holds its lock until it has closed them.

**Fix.** The helper first waits until each node has a checkpoint of the whole log. Each node also gets its own 60 s for the collection, because an automatic one holds the lock for 20 s.

**Tests.** That test now writes the checkpoint itself, and fails without the fix.
