#!/usr/bin/env bash
# The nodes that `cluster up` starts hold no file descriptor of its caller, so the caller's lock is released and its pipes reach EOF.
# CONTROL=1 closes the lock's descriptor before the command.
. "$(dirname "$0")/../common.sh"
reserve_ports
flock ${CONTROL:+--close} setup.lock "$binary" cluster up --data remote --nodes 1 --base-port $((base_port + 1)) 9>&-
exit_status=$?
lock_state=$(flock --nonblock setup.lock echo released || echo held)
run_command . cluster down --data remote
[ $exit_status = 0 ] || fail_setup "cluster up exited with status $exit_status"
assert_one_of "$lock_state" released
