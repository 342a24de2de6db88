# A segment that is truncated to length 0 kills the node

## Who found it

A model that [tested the restoration of segments](../../checks/testing-the-restoration-of-segments.md).

## How it showed

The node dies of `SIGBUS`. A restart repairs its store from the peers.

## Cause

The index of a segment is mapped after 1,024 lookups, and the next lookup reads beyond the end of the file.

## Attempts that failed

None was made. A fix needs a handler of that signal, or lookups without [the mapping](../../decisions/store-layout.md).

## Tests

`storage/emptied_segment_crashes_node` is an expected failure. The tester's version slept for 10 s and then listed the voters. This one waits until the process has ended or has scrubbed its store, and then lists them.
