# Open differences between the generated histories and their oracle

## Who found it

The generated histories, in their 2,000 default seeds, after half of their choices became unattended. That changed the random numbers of every seed.

## How it showed

| Seeds | Failure | Verdict |
|---|---|---|
| 385 | A reference to a collapsed row counts as redirected, although one of its sources has only changed its key | Probably a gap of the oracle, which does not follow key changes |
| 1122 | The engine does not report two rows that a chain of `COLLAPSE` and `KEEP` loses | Not diagnosed |
| 1162 | A reference to a collapsed row counts as redirected after repeated resolutions. It passed until shortly before it was pinned | Not diagnosed |
| 1629 | The engine merges a cell of a collapsed row that has a conflict in the oracle | Not diagnosed |

## Fix

None yet.

## Tests

`histories_that_meet_open_bugs_still_fail` requires each seed's message.
