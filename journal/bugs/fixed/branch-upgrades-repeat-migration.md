# Each branch ran the whole migration on every node, all at once

## Who found it

The independent check of limits, by a model.

## How it showed

Sixteen branches that differed from `main` in one row followed its rekey of 500,000 rows. The node peaked at over 820 MiB against the
documented 524, and wrote 3.2 GiB (`storage/branch_upgrades_repeat_migration`).

## Cause

Each upgrade had a builder with the full memory limit, and each builder ran its plan from nothing.

## Fix

A build starts from the run that another branch of its database has published or built, and pins it first. Bulk work waits in
one queue of the node, and looks for such a run again when it is admitted. A run on fewer than 20,000 rows and a propagation within a
budget pass the queue. A build after damage uses no other branch's run.

A build whose switch the node has to apply passes the queue too. Otherwise the node could wait forever: the command that cancels the
build at the front may follow that switch in the log.

## Cost

A large upgrade waits for those of other databases. Beside the admitted build, one switched build and one check of the leader can
each still take the memory limit. The script now peaks at 207 MiB, and the 16 upgrades write less than 1 MiB.

## Tests

The script, and `branches_that_upgrade_together_or_later_share_one_run` in `server/tests/remote/builds.rs`, which counts the full
runs with the metric `full_builds_total`.
