# The baseline

The tag `baseline` is commit `d3ea2ffccd6b9e7f1876cfcfb057795ac485d139`: the first commit on which 300
agent processes completed the rollout on 6 million rows with every answer right. Nothing had been
tuned end to end.

```sh
fleet --profile baseline --rows 6000000 --clones 300 --rate 20000 --duration 120
```

One run, on 32 virtual cores and one virtual disk. Unrelated builds and tests ran beside it (load
average 40 at the start), so the times say little about the code. They are recorded as they came.

| Figure | Value |
|---|---|
| Checks | All 11 that the profile exercises passed |
| Sync | p50 242 ms, p99 4,691 ms, maximum 8,333 ms; 300 samples, none failed |
| Version refusals; syncs during the clone's own upgrade | 192; 193 |
| Mean pull | 511 commits, 24.7 kB |
| Commit | p50 100 ms, p99 871 ms |
| Upgrade of the remote | 17.1 s and 5.0 s |
| Upgrade start to acknowledgement | p50 68 s, p99 91 s |
| First push; first clone | 38 s; 6.0 s |
| Disk of 10 stores and their clones | 11.0 GB before, 29.1 GB after |

The 18 GB of growth was the first finding: ten rekeys explain about half. The rest is in
`upgrading-a-clone.md`.
