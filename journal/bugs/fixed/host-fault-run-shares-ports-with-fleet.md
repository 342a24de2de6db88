# The host fault run shared ports with `fleet`

**Found by** a run of CI, whose step `host-faults` waited 60 s for its three voters while three `fleet` steps ran beside it. The nodes' logs were not kept, so the
cause of that run is inferred.

**Reproduction.** `fleet demo` was given a range that overlapped one of the run's three ports. The third node exited with "Address already in use", and
the run ended 60 s later with the same traceback as in CI.

**Cause.** The three programs of `scripts/host_faults` had fixed ports from 9701, inside the range from which `fleet` chose. There were three kinds of reservation, which did not see each other.
Reading every choice of a port found four more ways to collide:

| Users | Collision |
|---|---|
| The regression scripts (10000 to 19599, a file lock) and `cluster up` (10000 to 16383, an abstract socket) | The quick start and the Python tests run beside the timed scripts, and the manual's examples beside both kinds. `cluster up` could take a port of a script whose node was down or not yet started |
| The regression scripts and outgoing connections | Ports from 16384 are ephemeral on some hosts |
| Two runs of the scripts | The lock directory was in `TMPDIR`, which can differ |
| `fleet faults` with a change of membership and any other `fleet` | Adding the fourth node replaced the cluster's value, which released the ports of the voters |

These cannot collide: the Rust tests use a random loopback host for each cluster, the manual's other servers use a port that a listener holds on another host, the tests' PostgreSQL server
has only a Unix socket in its own directory, and a witness in `/dev/shm` is named after its cluster's random ID.

**Fix.** `fleet`, the scripts and the host fault programs take [the same lock](../../../docs/internals/testing.md#ports) on a block of 32 ports, in a range that neither the product nor the kernel chooses from.
The lock is a file because Bash cannot bind a socket. A script prefers a block without closed connections, but no longer fails if all have one.
The host fault programs report a node that has exited at once, with the end of its log, and print all three logs if the voters do not serve.

**Tests.** `ports_that_scripts_have_reserved_are_not_offered` in `crates/fleet/src/ports.rs`.
