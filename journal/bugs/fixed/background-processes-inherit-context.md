# Background processes kept the context of the command that started them

## Who found it

The independent checks of the client host and of the operator's tools, and the code review, each by a model.

## How it showed

The collector and the nodes of `cluster up` held the lock of `flock`. One command under `chrt -i` and `ionice -c3` left the daemon and its workers in the idle classes,
and ordinary commands then ran there.

## Cause

Four places started processes, and each reset another part of the context.

## Fix

`spawn_background_process` starts all of them. It closes inherited descriptors, and resets signals, the scheduling class and both priorities. If the system refuses to
raise the priority, no daemon starts. The collector and the workers get a process group and no session, because the kernel's automatic groups would cancel the collector's
nice value in a session of its own.

## Cost

Starting a process now forks instead of using `posix_spawn`. It was not timed. An unprivileged command under `nice` starts no daemon.

## Tests

`clone/cluster_up_inherits_file_descriptors`, `clone/collector_keeps_lock_of_flock`, `clone/daemon_inherits_idle_scheduling_class` and
`process_inherits_no_descriptor_and_no_ignored_signal`.
