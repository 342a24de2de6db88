# Size thresholds outside the merge

Two thresholds of the merge had changed results silently, so a model read the uses of the size constants of `sql`, `frontend`, `migrate`, `pgwire` and the client's
SQL code whose names suggest that they can affect a result. This was a reading, not a test.

| Threshold | Beyond it | Verdict |
|---|---|---|
| 64 scans, 1,024 ranges or 4,096 logged rows of a table; 32 recent deletes; 10,000 concurrent changes | More rows count as read, deleted or changed | More conflicts, never fewer |
| 100,000 pending deletes | Actions run early, unless one could change a later row or lift a restriction | Exact |
| 4,096 changed rows in a migration step | The step runs in full | Exact |
| Trials that attribute a copied row; 64 queries for source keys | The sources are unknown | Left to the merge, which must treat that as another row |
| 1,000 sampled rows of a portal | A later value that does not fit its type fails | Explicit |
| Three rounds of parameter inference | The parameter is text, and an ambiguous value is refused | Explicit |
| 1,000 levels or an exponent of 131,072 in a compared JSON value | The first version compared the text | Now an error |
