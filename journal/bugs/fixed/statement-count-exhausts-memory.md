# A migration kept a SQLite connection for each statement

## Who found it

The migration report, by a model.

## How it showed

`migration/statement_count_exhausts_memory`. The report measured 865 MiB for 10,000 single-row inserts under `--memory-limit 128M`. The node
kept as much after the switch.

## Cause

Each query kept its own idle connections for as long as its plan was cached.

## Fix

The queries of a plan share two idle engines, of at most 16 connections each.

## Attempts that failed

None.

## Cost

A late commit that passes more than 16 queries of one migration opens their connections again. It was not timed.

## Tests

`the_memory_of_a_migration_does_not_follow_its_statement_count` in `cli/tests/cli/cluster.rs`.
