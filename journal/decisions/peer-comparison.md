# Comparing with DoltLite fairly

## Problem

DoltLite 0.51.3 has no content keys, MERGE rules, migrations or shared stores, so `benchmarks/peer_sync.py` must choose how
it does each job. Where there was a choice, DoltLite gets the cheaper one.

| Topic | Choice |
|---|---|
| Data and edits | `fleet generate` and `fleet edits`, so the SQL text is the workload's. Timestamps are therefore text |
| Content keys of comments and dependencies | A time prefix and random bytes, which cost no hash |
| Cache | 1 GiB, since its manual advises holding the working set. The query benchmark gives every engine 256 MiB |
| Import | Sorted by key through a temporary table, indexes afterwards, CSV parsing not timed: 33,500 rows a second. Unsorted with the default cache it had been 21,000, on a similar schema and a similarly loaded machine |
| Remote | Its HTTP server. A push of one commit took 160 to 168 ms with either cache size, and 274 to 300 ms to a file remote |
| Timing | In process on an open connection, so without the process start that Anabranch's figures include |
| Concurrent pushes | The baseline profile's edits, which never conflict. A client pulls only after a refused push |
| Rekey | One transaction, inserted in key order, indexes afterwards. DoltLite has no hash function in SQL, so the key is a Python function, whose cost is reported apart. Memory is not limited |
| Further clones | `dolt_clone('--lazy')` is the nearest equivalent, although it needs the remote for later reads |

Each concurrent client needs its own copy of 2.1 GB, so the default is five clients at 6 million rows.

My first check of the final rows failed, and the check was wrong: an edit's `event_delta` counts only recent events.
