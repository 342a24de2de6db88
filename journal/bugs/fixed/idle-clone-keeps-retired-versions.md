# An idle clone made its store keep every later version

## Who found it

The independent check of rollouts at the limits, by a model.

## How it showed

`storage/idle_clone_keeps_every_retired_version`: 9.1 times the size after eight rollouts.

## Cause

The collector released only the mirrors and migration results below the oldest clone's version.

## Fix

It also releases the mirrors of retired versions that no clone is at, and the results of migrations from retired versions. A result stays if it brings a clone to a live version.

## Cost

A clone that is two or more retired versions behind may run those migrations again, as one with its own store does.

## Tests

The script, which now measures 2.0 times.
