# A completed resolution could not be pushed

## Who found it
The merge report, by a model.

## How it showed
- After `ours` or `--sql` had resolved 1,000 rows of 60 kB, every sync reported the conflicts again (`large_resolution_cannot_be_pushed`,
  also `_with_sql`).
- With over 64 MiB of unpushed commits, `resolve --sql` restored a parent, and every sync reported the foreign key conflict again
  (`long_backlog_repeats_sql_resolution`).

## Cause
The remote merges each request by itself, so a request must hold a conflicting commit together with its resolution. Superseding writes were
always listed, and exceeded the request. In a long backlog, the part of the resolution that follows a batch had only the writes to that
batch's own rows, and no increments.

## Fix
If a resolving commit exceeds 32 MiB, its long lists become bulk writes. A bulk write merges as an edit, so the merge is repeated with them,
and they are used only if every version has the same rows. A resolution that still exceeds 64 MiB is refused with `limit` before anything changes.

A batch that wrote a row of a resolved conflict is followed by the writes to rows that no unpushed commit touches too. Increments move into
the first such part, so they count once.

## Attempts that failed
None. Splitting the resolving commit cannot work, because no request with only a part of it merges.

## Cost
A resolution above 32 MiB is merged twice. The time was not measured. No format changed. The refusal remains for a resolution of that size
which writes a value that both sides have.

## Tests
The last two tests of `crates/client/tests/client/backlogs.rs`.
