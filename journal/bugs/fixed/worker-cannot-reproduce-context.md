# A command was forwarded although no worker could reproduce its context

## Who found it

The independent check of the client host, by a model.

## How it showed

`ANABRANCH_CREDENTIALS=/dev/stdin` failed once workers ran. Under `ulimit -t`, a short query failed with `in_doubt`.

## Cause

A worker opens that path itself, and its limit on processor time counts all of its commands.

## Fix

A command is not forwarded under such a limit, or if the path or a link on the way leads into `/proc` or to a file in `/dev`. A worker must also have its scheduling class and I/O priority.

## Cost

A forwarded command makes one more system call, and its worker two.

## Tests

`clone/forwarded_command_reads_descriptor_of_worker` and `clone/worker_accumulates_cpu_limit`.
