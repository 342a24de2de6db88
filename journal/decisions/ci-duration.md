# The duration and the stability of CI

## Problem

`.ci/run` took 38 minutes on 32 cores, and tests that failed only now and then had twice kept a whole change from landing
([intermittent failures](../checks/intermittent-failures.md)). The script printed no durations, so the first plan came from reading it.

## What the time went into

The first guess was that the tests were expensive, and the plan was to optimize the workspace's crates more, to share nodes between cases and to
split the seed ranges. Running each of the 1,889 tests under GNU time refuted that. All of them together used 2,617 s of CPU time, which is 82 s on 32
cores. The tests of the client used 1,776 s, and the most expensive test 306 s. So no profile was changed and no test shares a node.

The time went into idle cores. Every step ran alone, `cargo test` runs one test binary at a time, the scripts ran eight at a time, the fault
schedules mostly wait, and each build starts and ends on a few cores.

## The new pipeline

These are three consecutive runs at 4f66cc71 from an empty target directory, on an idle machine with 32 AMD EPYC cores. They took 677, 673 and 680 s,
and about 14,100 s of CPU time each. Steps of one phase overlap, so each is slower than it would be alone.

| Phase | Step | Start, s | Duration in the three runs, s |
|---|---|---|---|
| Loaded | rustfmt | 0 | 14, 10, 12 |
| | Ruff and mypy | 0 | 34, 30, 31 |
| | Installation of the drivers | 0 | 56, 26, 22 |
| | Clippy | 0 | 124, 122, 119 |
| | Build of the tests | 0 | 204, 198, 209 |
| | Build of two earlier releases | 0 | 268, 277, 275 |
| | Release build and its archive | 0 | 270, 277, 276 |
| | `cargo install --git` | 0 | 376, 387, 377 |
| | Documentation tests | 204 | 16, 18, 15 |
| | 1,816 untimed tests | 204 | 158, 163, 158 |
| | 12 ignored tests | 275 | 20, 16, 16 |
| | Untimed scripts | 276 | 123, 120, 120 |
| | Builds of `fleet` and of the binary with injected faults, one after the other | 276 | 233, 230, 228 |
| Idle | 168 timed tests | 505 | 78, 77, 81 |
| | Timed scripts | 505 | 52, 53, 53 |
| | Quick start | 505 | 2, 2, 2 |
| Faults | 10 schedules on three voters, beside 5 on five voters | 585 | 31, 30, 35 |
| | The demo, beside 6 rotating schedules | 615 | 38, 39, 39 |
| | Three injected bugs | 654 | 25, 14, 15 |

The checkout of these runs had no history, so the source under test stood in for release 0.2.0, which no test used yet. The runs were not green, because
the merge engine was being replaced: seven or eight tests failed in each, and one script in two. The failures that differed between the runs were a test and a script of one
real bug, which 514f5c70 fixed. No other result differed.

The two last builds ended 110 s after everything else in their phase, because they had a low priority while the tests ran. They now have the normal one.

| Change | Gain |
|---|---|
| The binary under test is the one of the release archive, and `fleet` gets `--binary` | One release build of the workspace less, and no rebuild for each injected bug. The scripts now test the shipped feature set |
| The scripts' two library examples come from the build of the tests | No release build with the development features |
| Earlier releases are built at `opt-level = 1` without LTO, and share their dependencies | Not timed alone. The former build of 0.1.0 took 103 to 117 s alone, and 850 to 920 s of CPU time |
| The nodes of every `TestCluster` are in `/dev/shm` | The tests of the server had written 11.3 GB of the suite's 19.4 GB |

The scripts and the clones that replace files stay on the disk, because a tmpfs never reuses an inode number.

## Failures by chance

| Cause | Change |
|---|---|
| Test clusters had the production timeouts, so a busy machine caused elections and repeated requests | The timeouts are [settings](../../docs/internals/replication.md#timeouts). Tests that stop no node use an election timeout of 5 s, and clients a silence timeout of 10 s. Tests of failover keep the defaults and run in the idle phase |
| The request fuzzer tried five clusters, and the test of a damaged leader fifteen | Each runs on one cluster and asserts that no election happened. The latter waits until the leader has purged its log, so its follower must install a checkpoint |
| A counter gave out the seeds of the crash tests in the order of their threads | The fault and the step give the seed |

With a load average of about 170 on 32 cores, the fuzzer and the test of the damaged leader each passed 20 of 20 runs.

Raising both election timeouts would have delayed the first election of every test cluster by seconds. Only the maximum is raised: a follower waits for it after each
message of its leader, while a new cluster elects after a random delay from the unchanged minimum upwards. Two constants of 500 ms, for the read barrier and for
status calls between nodes, would have defeated the setting on distant nodes, so they follow the election timeout.

## Stricter results

An expected failure accepted any wrong result. It now pins the number of the failing assertion and its actual value. A measured ratio differs in each run, so its
actual value is only whether it is above the limit.

About sixty scripts accepted a refusal although their statement works, in an assertion or through an early `exit 0`. Their logs showed which branch each takes, and the
unused one was removed. Three scripts whose outcome depends on a race keep both.

| Scripts | Before | Now |
|---|---|---|
| Three in which a command that waits for the remote must not block a commit | The commit takes at most 3 s | The commit never sleeps, which strace checks. All three fail on a binary that has their bug |
| Three that compare the cost of two statements | A ratio of CPU times, with a noise floor of 100 ms | The same ratio of instruction counts from Valgrind, without a floor. All three fail on the parent of ff1b2f37, which has their bugs |

Instruction counts alone were wrong for one of them. On the binary with its bug, `check_with_computed_pattern_is_slow` passed, while the former script measured 4.8 times
the CPU time. The bug mapped a stack for each row, which is the kernel's work. The script now compares the system calls too.

The other scripts that assert a duration are unchanged, and run in the idle phase. Most require that one push does not stall another database. The CPU time of the
node is no substitute, because expensive work outside the pipeline is allowed, and that of the pipeline's thread would miss a stall on a lock. Hardware counters were not available on the virtual machines.

## With the checks of release 0.3.0

The Python package, a third earlier release and more tests raised an idle run to 909 and 962 s. The builds are now the limit: five optimized builds of the workspace share the cores.

| Change | Effect |
|---|---|
| The binary with injected faults is built in a copy of the release directory | It no longer waits for Cargo's lock, beside the build of `fleet` |
| `cargo install --git` builds at `opt-level = 1`, because the archive covers the optimized profile | 526 to 362 s, in one run each |
| The script that kills a node's conversion at each write runs three shards for each release | From about 180 s, which held up its whole phase, to 50 s alone |
| The self-test of the host fault checker reads a committed record | It had failed once on a random record that lacked a refused push |

A run of eaac6891 with all but the third change took 1,062 s, while other tests and builds used the machine. One of ed4131e8 with all four took 910 s, beside two
fault runs. Its builds ended after 706 s, so they remain the limit, and three runs in a row under 900 s have not been shown.
