# An independent check of remote scripts, the feed and lazy clones

A model that had written none of the three features checked them through the command line, with three real nodes.

## Method

Eight agents use private, shared, ephemeral and lazy clones of 20,000 issues. They take issues from one queue with `--on-remote` and with claims, add comments with a counter, read and
sync, through a rekey and a backfill. A fifth of the takes and a tenth of the syncs get a SIGKILL after a random delay, unless they have ended by then. Every few seconds a node, mostly the leader, is killed or
paused. Two watchers are killed every 1 to 9 s, and continue from their last cursor.

| Promise | Check |
|---|---|
| A request commits once | Every acknowledged take has its row, no refused one has any, and no token occurs twice |
| The leader runs a script on the newest rows | The takes are in strict order of priority |
| A pull has every earlier acknowledged commit | After each sync, the five newest acknowledged comments are readable |
| A read sees one complete version | Each counter equals the count of its comments |
| A watcher misses and repeats nothing | Both have the same lines, one for each commit, and replaying their changes gives the remote's table |

## Results

The first two runs reported that a sync failed with a conflict. That was a gap of the checker: the sync had settled a killed claim, as the manual says.
Two further runs, of 50 and 45 s, found no violation in 4,739 takes, 6,987 comments, 18 node faults and 44 restarts of watchers.

A schedule of `fleet faults --rotate` timed out for seeds 3 and 4 at a load average of about 200 on 32 cores. Their records show clones that made progress until the deadline and no
command longer than its retry timeout, so the cause was the load. The schedules have three further agents now, and their deadline is unchanged.
