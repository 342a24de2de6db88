# The Python package

In a trial by a model that played a new user, a Python agent had to quote free text for the command line, or run `serve` beside itself. DoltLite and
Turso install with pip.

## Where the crate lives

| Option | Outcome |
|---|---|
| A workspace of its own | Not built. It needs a second lock file, and a change of `client` would break it unnoticed |
| A member that always depends on PyO3 | Not built. `cargo test --workspace` would compile PyO3 for nothing |
| **A member that is empty without the feature `extension`** | Kept. Clippy's `--all-features` still checks it |

The first guess was that PyO3 needs no interpreter for the stable ABI. With no Python on the `PATH`, its build script failed with `no Python 3.x interpreter found`.
With `PYO3_NO_PYTHON` it then failed for lack of a library name. `.cargo/config.toml` therefore also sets `PYO3_BUILD_EXTENSION_MODULE`.

The native module has only calls and conversions. Cursors, exception classes and type annotations are Python, where mypy and `stubtest` check them.

## Ctrl-C

Python runs a signal handler only on its main thread, and only when native code asks it to.

| Option | Outcome |
|---|---|
| Chain a SIGINT handler that cancels the statement | Not built. `asyncio.run` replaces it, and it would cancel a statement although the program's own handler raises nothing |
| Run every call on a worker thread | Kept for calls that may use the network. A point select takes about as long as one thread switch there and back, so statements need something else |
| **Let the statement's progress checks ask Python every 50 ms** | Kept for statements and for the wait for the clone's lock (`InterruptHandle::set_poll`) |

An interrupted call continues on its thread. For a sync that is as safe as a killed command. For a wait it is not: an abandoned `wait_for_commit` would consume a
commit, and an abandoned `pull_with_wait` would pull an hour later. So the thread only receives commits, which the caller then takes, and a long wait is a loop of
one-second calls without effects. `test_signals.py` interrupts each kind of wait and then expects the next commit.

## Transactions

`commit()` must mean the SQL transaction, because DB-API says so and libraries call it. A commit of the history is `create_commit`. As in `sqlite3`, only a write begins a
transaction. If a query began one too, an agent's next query after `sync()` would still read its old snapshot. A sync or a claim inside a transaction is refused, because it would
not deliver what the caller has just written.

The library ignores values beyond a statement's parameters, which scripts need. The first version of the package inherited that, and a test of DB-API's rules caught it.

JSON is returned as text. Parsing it would make a JSON `null` equal to NULL, and a JSON string could not be written back.

## Speed

`benchmarks/interfaces.py` first showed `executemany` at ten times the time of `sqlite3`. A profile showed file locks, because each statement of an optimistic transaction takes a guard against garbage collection. `executemany` now
holds the clone's lock while it runs. A large commit of the feed allocated its column names again for each row, and its batches of 16,384 changes kept Python's collector busy.

| Processor time, debug build on a busy machine, two runs | Before | After |
|---|---|---|
| `executemany` of 30,000 rows | 0.65 and 0.78 s | 0.36 and 0.38 s |
| 300,000 changes of the feed, with shared names and batches of 2,048 (not measured apart) | 1.5 and 1.9 s | 1.0 and 1.3 s |

In a release build, a row of `executemany` then took 12 µs against 1.7 µs in `sqlite3`. The rest is one whole statement of the engine for each row.

## The exact rules

The manual states these rules more briefly. Their details at commit 96a49a3e were as follows.

As in `sqlite3`, a write begins a transaction unless `autocommit` is set, and `with connection:` commits it or rolls it back. A query outside a transaction reads the
clone's newest rows. If a later statement of a transaction fails, the transaction accepts only `rollback()`.

| SQL | Python | Also accepted as a parameter |
|---|---|---|
| `INTEGER`, `REAL`, `BOOLEAN`, `TEXT`, NULL | `int`, `float`, `bool`, `str`, `None` | |
| `BLOB` | `bytes` | `bytearray`, `memoryview` |
| `TIMESTAMP` | `datetime` in UTC; `str` for the year 0 | `date`, and a naive `datetime`, both taken as UTC |
| `UUID` | `uuid.UUID` | `str` |
| `JSON` | `str`, with the document as it was written | `dict`, `list` |

No call holds the GIL while it works or waits. Give each thread its own connection. Connections to one clone with equal settings share their
caches and sockets, and their requests to the remote are batched.

Ctrl-C interrupts any call within about 50 ms. A running statement is cancelled, and an interrupted wait loses no commit. A sync, claim, clone or migration
that has begun continues in the background, and is as safe as a killed command if the process exits.

A connection cannot be used after a `fork`. With `multiprocessing`, use the start method `spawn`.
