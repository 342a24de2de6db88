# Testing the fixes of stores and background processes

A model that had written none of them read 8b639e3c, 3981fe67 and bc7edd24, tested them on unchanged binaries for about 25 minutes, and fixed its finds.
Nobody else has checked those fixes.

## Runs

| Run | Result |
|---|---|
| 187 restores in place with `cp`, `tar` and five forms of `rsync`, 109 of them while the collector was stopped at a random system call | **Five lost rows**, by [two causes](../bugs/fixed/restore-during-collection-loses-rows.md). After the fix, 248 restores with 157 stops lost none |
| Large writes on a small disk with a removal pending | [**They failed with `disk_full`**](../bugs/fixed/deferred-removal-fills-disk.md) |
| Daemons started with low priorities, ignored or blocked signals, extra or closed descriptors, and resource limits | [**One combination panicked**](../bugs/fixed/refused-daemon-start-panics.md). A daemon still inherits resource limits, the umask and the CPU affinity |
| 174 repairs of a damaged shared store beside a daemon, a pushing clone and a pulling one | No failure |
| 1,072 random steps of bulk uncommitted changes, pulls, switches, resets and `gc` | No failure. That is weak evidence, because the build before the fixes passes 748 of those steps too |

These leads were only read:

- The collector reads its tag before it waits for writers. If it stalls between the two for a whole backup and a write, an `rsync --inplace` of that backup may pass for a descendant.
- A long-lived connection keeps removed segments open until its next state, so their space returns late.
- Commands that all run under `ionice` or `chrt` differ from their daemon, which may then exit and start again every 30 seconds.

## Changed tests

| Test | Verdict |
|---|---|
| The copy tests of `cli/maintenance.rs` | Accepted. The test of 96a49a3 required an unchanged list of segments. The new one lets the collector add files, as the changed rule does, but fails if any listed file vanishes, and verifies each copy after a write. A trace shows that this collector renames and deletes nothing, so its listing has no race |
| `deferred_segments_stay_until_a_later_call_removes_them` | Accepted. It keeps the workload, the slow copy and the final size, and adds a refused tag and a writer that relies on a dead chunk |
| `pull_without_a_daemon_leaves_a_tail_only_to_a_compaction_that_it_starts` | Accepted on a shared store, where alone that state still arises. **The test for a clone's own store checked no rows**, and now does |
| `crashes/costs.rs` | Accepted. Its limits are unchanged, and it leaves out only a check that the product does not run |
| The two scripts for the warning of a wrong tail | Both originals pass. **Their replacements accepted any number of warnings**, and now require the exact one |
| `unverified_tail_gives_wrong_rows` | The original still failed, and [its bug was fixed later](../bugs/fixed/flipped-bit-in-tail.md). The test with an injected delta asserts the wrong read, so a fix would fail it. No test shows the root hash that `status` prints meanwhile |
| `copy_after_pull_cannot_sync` | Accepted. It fails three of three runs before the fix, passes its control there, and passes three runs after it. The original passes too |

The tests that [21c858c7 describes](restoring-weakened-checks.md) were read, and not run.

| Change | Verdict |
|---|---|
| The oracles' excuses and mutations (0b7dc9d5) | Stricter. Each excuse is narrower or unchanged and has an exact count, the seeds are the same, and CI has the debug assertions that the mutations need. Hostile 176 became an expected failure because it lost an excuse |
| One compaction, and two fixed stall limits (1522a31a) | Stricter. A factor of 0 leaves only the fixed limit |
| The unattended choice and the token model (240e66e5) | Stricter. Each case keeps its listing and rows. The one unattended stop is checked only for its error code, and not for unchanged root hashes |

The [ancestors of a claim in the fault checker](../bugs/fixed/checker-ignores-rerun-of-claim.md) (2e4d9b58) were also only read, and are accepted. The workload, the faults and the seeds are the same,
and each merged cell must still equal one value. As for every other write, the ancestors come from a read of the clone, and that read must still have all earlier writes. No seed forces a rerun.
