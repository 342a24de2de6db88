# The runner of the regression scripts sent SIGTERM to an unrelated process

**Found by** a model that ran the untimed scripts on a loaded machine to look for failures by chance.

**How it showed.** The only node of `merge/revert_skips_restored_row_that_moved_again` shut down in its first election, although the script signals no node.
Another run of scripts had ended in that second, almost five minutes after its last job.

**Cause.** At its exit, the runner signaled `jobs -p`. Bash lists the most recent job there even after it has ended. The machine had 32,768 process IDs, which threads use too, and
reused them every 16 s, so a stale ID named a live thread about once in 17 times. In CI, each run of scripts but one ends while other tests are running.
The first guess, that all ended jobs are listed, was wrong: it is only one.

**Fix.** The runner, `.ci/steps.sh` and the examples of the manual signal only jobs that have not ended. `common.sh` already did.

**Tests.** `the_runner_does_not_signal_the_id_of_a_job_that_has_ended` in `crates/cli/tests/cli/regression_runner.rs`.
