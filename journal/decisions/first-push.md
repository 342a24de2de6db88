# The first push of an import

## Problem

Pushing an import took two to three times as long as importing it. The remote trusts no client, so it must read,
validate and index every row, but none of that has to run on one thread.

## What was sequential

| Step | Cause | Change |
|---|---|---|
| Upload | The first level with 256 missing chunks was divided evenly over 8 connections, so one had the whole largest table | Any level hands groups of 512 chunks to spare threads |
| Finding missing chunks | Each miss listed the store's directory | A lookup without a refresh comes first |
| Checking that the upload is complete | One thread read every leaf again | A chunk without references is complete when found |
| Tree shape | One thread | Subtrees of 32,768 entries in parallel |
| Row encodings | One thread computed the difference | A parallel scan if most rows are new |
| Constraints | One thread computed the difference, also for tables without constraints | The import's index scans |
| Copy to followers | Started after all of the above | Runs beside validation |

Followers still rebuild the indexes when they apply the entry, after the acknowledgement.

## Measurements

`fleet throughput --rows 3000000 --commits 1 --version 1` prints the time from the import's end to the acknowledgement.
Three nodes, no LTO, runs alternating, on 32 shared cores at a load average of 59 to 135:

| Code | Commit and push |
|---|---|
| Before | 22.8, 18.0, 15.7 s |
| Changes on the leader only (one separate run) | 10.9 s |
| All changes | 6.2, 5.8, 4.2 s |

With 6,000,000 rows it took 31.6 s twice before, and 8.0, 6.2 and 10.1 s after, at load 29 to 79.

Validation had been the suspect, and the upload was assumed to be parallel already. A profile of the middle row showed
7.5 s of upload on one client thread, and 3 s for everything else.
