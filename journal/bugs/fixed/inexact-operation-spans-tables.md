# One conflict discarded the key changes of unconnected tables

## Who found it

The independent check of the operator's tools, by a model.

## How it showed

A delete that was uncommitted during the upgrade from 0.2.0 lost a conflict, and took along a key change in a table without any foreign key.

## Cause

All linked writes of an inexact log have one operation index.

## Fix

The writes with that index are divided by the tables that foreign keys connect. The stored commit is the same.

## Cost

None.

## Tests

The script release/upgraded_uncommitted_delete_discards_unrelated_writes.sh.
