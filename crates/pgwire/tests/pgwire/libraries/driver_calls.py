"""Uses lists, intervals and cursors in psycopg 3, psycopg 2 and asyncpg. The PG* variables name the server."""

import asyncio
import uuid
from collections.abc import Callable
from datetime import UTC, datetime, timedelta
from functools import partial
from typing import Any

import asyncpg
import psycopg
import psycopg2
import psycopg2.extras
from report import report_calls
from sqlalchemy import MetaData
from sqlalchemy.ext.asyncio import create_async_engine

MARCH = datetime(2026, 3, 1, tzinfo=UTC)
CONDITIONS: list[tuple[str, Any]] = [
    ("id = ANY(%s)", ["a-1", "a-3", "absent"]),
    ("id = ANY(%s::text[])", []),
    ("id <> ALL(%s::text[])", []),
    ("title = ANY(%s)", ['a "quoted", {odd} \\ title', "NULL", " release"]),
    ("priority = ANY(%s)", [1, 3, 2**40]),
    ("priority = ANY(%s::int[])", [2]),
    ("owner_id <> ALL(%s)", [2]),
    ("owner_id != ALL(%s)", [2, None]),
    ("NOT owner_id = ANY(%s)", [2, None]),
    ("estimate = ANY(%s)", [1.5, 4.0]),
    ("is_open = ANY(%s)", [False]),
    ("token = ANY(%s)", [uuid.UUID(int=3)]),
    ("digest = ANY(%s)", [b"\0\xff"]),
    ("created_at = ANY(%s)", [MARCH]),
    ("metadata ->> 'kind' = ANY(%s)", ["bug"]),
    ("metadata ->> 'n' = ANY(%s)", ["9"]),
    ("id IN (SELECT unnest(%s::text[]))", ["a-2"]),
    ("created_at > '2026-03-01'::timestamptz - %s::interval", timedelta(seconds=1)),
    ("created_at + %s < '2026-02-01'", timedelta(days=-28, hours=-1)),
    ("created_at > '2026-03-01'::timestamptz - %s * interval '1 day'", 30),
    ("created_at > '2026-03-01'::timestamptz - make_interval(days => %s)", 30),
    ("created_at > '2026-03-01'::timestamptz - (%s || ' days')::interval", "30"),
]


def query_psycopg(placeholder: str, sql: str, value: Any) -> list[str]:
    with psycopg.connect() as connection:
        return [row[0] for row in connection.execute(sql.replace("%s", placeholder), [value])]


def query_psycopg2(sql: str, value: Any) -> list[str]:
    with psycopg2.connect() as connection, connection.cursor() as cursor:
        cursor.execute(sql, [value])
        return [row[0] for row in cursor]


def query_asyncpg(sql: str, value: Any) -> list[str]:
    async def fetch_ids() -> list[str]:
        async with asyncpg.create_pool(min_size=1, max_size=1) as pool:
            return [row[0] for row in await pool.fetch(sql.replace("%s", "$1"), value)]

    return asyncio.run(fetch_ids())


def fetch_from_named_cursor(connect: Callable[[], Any]) -> list[Any]:
    with connect() as connection, connection.cursor("named") as cursor:
        cursor.execute("SELECT id FROM issues WHERE id > %s ORDER BY id", ["a-1"])
        return [cursor.fetchmany(1), cursor.fetchall()]


async def reflect_with_asyncpg() -> list[Any]:
    engine, metadata = create_async_engine("postgresql+asyncpg://"), MetaData()
    async with engine.connect() as connection:
        await connection.run_sync(metadata.reflect)
        issues = metadata.tables["issues"]
        rows = await connection.stream_scalars(issues.select().order_by(issues.c.id))
        ids = await rows.all()
    await engine.dispose()
    return [ids, sorted((it.name, it.columns.keys()) for it in issues.indexes)]


psycopg2.extras.register_uuid()
drivers: dict[str, Callable[[str, Any], list[str]]] = {
    "psycopg": partial(query_psycopg, "%s"),
    "psycopg in binary": partial(query_psycopg, "%b"),
    "psycopg2": query_psycopg2,
    "asyncpg": query_asyncpg,
}
report_calls(
    {
        f"{name}, {condition}": partial(
            query, f"SELECT id FROM issues WHERE {condition} ORDER BY id", value
        )
        for name, query in drivers.items()
        for condition, value in CONDITIONS
    }
    | {
        "psycopg, named cursor": partial(fetch_from_named_cursor, psycopg.connect),
        "psycopg2, named cursor": partial(fetch_from_named_cursor, psycopg2.connect),
        "asyncpg, reflection": lambda: asyncio.run(reflect_with_asyncpg()),
    }
)
