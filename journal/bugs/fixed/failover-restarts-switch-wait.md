# A new leader started the wait before a switch again

## Who found it

The independent check of limits, by a model.

## How it showed

After a failover, `push --upgrade --wait 0s` took 33 s (`remote/failover_restarts_switch_wait`). By reading, the 30 minutes for
stores began again too, and a leader without a result delayed the switch for its whole build.

## Cause

Each timer lived in the leader's memory alone. The wait for unfinished nodes came before `--wait` was read.

## Fix

`--wait` counts from the moment at which a quorum has built the version, and ends both waits. The leader exchanges the timers with
all nodes at each poll, and each keeps the earlier deadline. A leader without a result is waited for like any node, but for at
least 2 s, and then hands over to a voter that has one. [The decision](../../decisions/switch-timers.md) has the options.

## Cost

One more request to each node for each poll, which is ten a second during a long wait. With `--wait 0s`, a node that is behind serves
nothing from the switch until its build ends. The script's switch took 70 ms.

## Tests

The script, `successor_continues_the_timers_that_it_has_received`, and
`leader_without_a_run_hands_over_and_then_builds_ahead_of_its_queue` in `server/tests/remote/builds.rs`.
