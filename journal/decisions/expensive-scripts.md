# Scripts that are too expensive for a round

## Problem

A script's budget is to count only its own work. But its commit can [recompute a group of a staged migration](../bugs/fixed/staged-aggregate-refuses-script.md), and
its row can [have 64 MiB](../bugs/fixed/row-size-counts-against-script.md). Neither may run on the thread that merges all pushes, and a script is valid only on the newest rows.

## Options

They were compared on paper, and only the last was built.

| Option | Result |
|---|---|
| A larger budget for the round | Every database waits for the recomputation, and a larger table is refused again |
| Warm the staged run on another thread, and run the script again in a round | `random()` or the clock gives another row, which recomputes the group again |
| Always hold back the branch's pushes | Pushes to unrelated tables wait for each recomputation |
| Merge the commit as a claim | It starves on a busy queue, so it needs the lock too, and a claim's guard is a second mechanism |
| **Prepare it on the applied state, adopt it if its tables are unchanged, and otherwise repeat that under the branch's lock** | At most two preparations, and unrelated pushes do not wait |

The tables are those of the script's read set and of its commit. The merge checks references and unique values again, as for any prepared push. The request's
record is written in the round that adopts the commit, so a repeated request still commits once.

Only one script of a branch is prepared at a time, because the scripts of a queue would invalidate each other. The preparation is a task of its own. If the client stops
waiting, it still ends, and the repeated request finds its outcome.

## What is left

Expensive scripts do not share a recomputation as pushes do, so a queue on such a table takes one issue for each recomputation.
