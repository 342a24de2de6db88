# A third dialect for the data statements of migrations

## Problem

A backfill such as `SET name = metadata ->> 'name'` stored `1` for `true`. Published migrations must keep that result, with or without the pragma of dialect 2, and a new one must mean what the statement means.

## Options

| Option | Verdict |
|---|---|
| Convert only while a file is new | Every other host compiles it as applied, and would compute other rows |
| Refuse the new file, with the hint to write `::text` | It stops an ordinary backfill, and every new database that replays an existing directory of migrations |
| Dialect 3 for all texts | Views and constraints would need a second marker in the schema, for positions that are rare in them |
| Dialect 3 for data statements, and a refusal for new views | Chosen |

A file gets the lowest dialect in which it has the current meaning, so only the affected files change their chain hash. An earlier release refuses dialect 3, so nodes and clones must be upgraded before such a file is published.

## A wrong guess

The refusal first looked free of compatibility problems. But a clone found the pragma of a published file only if its local copy failed with `MissingDialect`, so any new refusal that came first would have
made it compute another hash. The clone now looks for each implicit dialect among the known chain hashes whenever a file needs a dialect or fails to compile.
