# Length-prefixed frames instead of gRPC

## Problem

Agents run one process for each command, and a sync has 25 ms at p99 including process start. Whatever the transport
does at start is paid on every sync.

## Options

Each client is a release binary that connects on loopback without TLS, sends 1,000 bytes, receives them back and exits.
The tonic 0.14 client uses a current-thread runtime and raw bytes, so it pays nothing for protobuf. The times are from
spawn to exit, p50 / p99 in ms, in three rounds of 500 alternating runs. The machine was loaded (load average 29 to 33
on 32 cores), so the p99 is noisy.

| Client | Round 1 | Round 2 | Round 3 | Binary |
|---|---|---|---|---|
| Empty `main` | 1.69 / 2.61 | 1.70 / 3.17 | 1.47 / 2.50 | 0.4 MB |
| Blocking frames | 2.23 / 3.27 | 2.21 / 5.70 | 1.92 / 4.97 | 1.5 MB |
| tonic | 3.34 / 4.88 | 3.35 / 7.21 | 3.01 / 6.96 | 3.0 MB |

Above the empty process, a call costs 0.5 ms with frames and 1.6 ms with tonic.

## Choice

Frames. The gain of 1.1 ms is 4% of the budget, less than I expected, and would not decide it alone. The other reasons:

- The client library needs no async runtime, so it can be called from any program.
- Keepalives for each pending call let a client leave a paused node after 400 ms while it waits for minutes on a live one.
- Requests on one connection start in order, which pipelined replication needs.
- The channel is in the plaintext preamble, so a connection between nodes moves to Raft's runtime before TLS starts.

The cost is about 1,450 lines of our own, and no ready-made clients in other languages. A clone needs the storage and merge
code anyway, so such a client would be of little use.

TLS uses ring, because it builds with only a C compiler. rustls has deprecated that provider for its lack of a post-quantum
key exchange; changing it is one function in `tls.rs`.
