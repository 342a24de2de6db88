"""Prints how many queries of each pool fail after a migration. The PG* variables name the server."""

import asyncio
from collections.abc import Callable
from functools import partial

import asyncpg
import psycopg
import sqlalchemy
from psycopg_pool import ConnectionPool

QUERY = "SELECT count(*) FROM events"
MAX_FAILURE_COUNT = 10


def query_psycopg(pool: ConnectionPool) -> object:
    with pool.connection() as connection:
        return connection.execute(QUERY).fetchall()[0][0]


def query_sqlalchemy(engine: sqlalchemy.Engine) -> object:
    with engine.connect() as connection:
        return connection.scalar(sqlalchemy.text(QUERY))


def count_failures(query: Callable[[], object]) -> int:
    for failure_count in range(MAX_FAILURE_COUNT):
        try:
            result = query()
        except (asyncpg.PostgresError, psycopg.Error, sqlalchemy.exc.DBAPIError):
            continue
        assert result == 5000, result
        return failure_count
    return MAX_FAILURE_COUNT


async def create_asyncpg_pool() -> asyncpg.Pool:
    return await asyncpg.create_pool(min_size=1, max_size=1)


def main() -> None:
    create_engine = partial(sqlalchemy.create_engine, "postgresql+psycopg://")
    with (
        asyncio.Runner() as runner,
        ConnectionPool(min_size=1, check=ConnectionPool.check_connection) as checked_pool,
        ConnectionPool(min_size=1) as pool,
    ):
        asyncpg_pool = runner.run(create_asyncpg_pool())
        queries: dict[str, Callable[[], object]] = {
            "checked psycopg_pool": partial(query_psycopg, checked_pool),
            "checked SQLAlchemy": partial(query_sqlalchemy, create_engine(pool_pre_ping=True)),
            "psycopg_pool": partial(query_psycopg, pool),
            "SQLAlchemy": partial(query_sqlalchemy, create_engine()),
            "asyncpg": lambda: runner.run(asyncpg_pool.fetchval(QUERY)),
        }
        assert all(count_failures(query) == 0 for query in queries.values())
        input("migrate\n")
        for name, query in queries.items():
            print(name, count_failures(query))


if __name__ == "__main__":
    main()
