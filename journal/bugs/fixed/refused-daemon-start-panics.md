# A command under `nice` panicked after its push

## Who found it

The [test of the fixes of stores](../../checks/testing-the-fixes-of-stores.md), by a model.

## How it showed

An unprivileged command under `nice`, whose parent ignored SIGCHLD, pushed its commit and exited with status 101. A caller could take that for a failure and repeat the write.

## Cause

A daemon that [may not leave a low priority](background-processes-inherit-context.md) fails before `exec`. `Command::spawn` then waits for the child, and panics if the kernel has already reaped it.

## Fix

A command that runs in its own process first resets SIGCHLD.

## Cost

Such a command makes one more system call.

## Tests

`clone/low_priority_command_panics_without_sigchld`.
