"""Uses SQLAlchemy and pandas with the driver that the first argument names. The PG* variables name the server."""

import sys
import uuid
from datetime import UTC, date, datetime, timedelta
from typing import Any

import pandas
import sqlalchemy as sa
from alembic.autogenerate import compare_metadata
from alembic.migration import MigrationContext
from report import report_calls
from sqlalchemy import func, orm, select
from sqlalchemy.dialects import postgresql
from sqlalchemy.ext.automap import automap_base

engine = sa.create_engine(f"postgresql+{sys.argv[1]}://", pool_pre_ping=True)
MARCH = datetime(2026, 3, 1, tzinfo=UTC)


class Base(orm.DeclarativeBase):
    pass


class User(Base):
    __tablename__ = "users"
    id = orm.mapped_column(sa.BigInteger, primary_key=True, autoincrement=False)
    name = orm.mapped_column(sa.Text, nullable=False)
    email = orm.mapped_column(sa.Text, unique=True)


class Issue(Base):
    __tablename__ = "issues"
    id = orm.mapped_column(sa.Text, primary_key=True)
    title = orm.mapped_column(sa.Text, nullable=False)
    owner_id = orm.mapped_column(sa.ForeignKey("users.id", ondelete="SET NULL"))
    priority = orm.mapped_column(sa.BigInteger, nullable=False, server_default="2")
    estimate = orm.mapped_column(sa.Double)
    is_open = orm.mapped_column(sa.Boolean, nullable=False, server_default=sa.true())
    created_at = orm.mapped_column(sa.DateTime(timezone=True), nullable=False)
    details = orm.mapped_column("metadata", postgresql.JSONB)
    token = orm.mapped_column(sa.Uuid)
    digest = orm.mapped_column(sa.LargeBinary)
    owner = orm.relationship(User)
    comments = orm.relationship("Comment", order_by="Comment.id", cascade="all, delete-orphan")


class Comment(Base):
    __tablename__ = "comments"
    id = orm.mapped_column(sa.BigInteger, primary_key=True, autoincrement=False)
    issue_id = orm.mapped_column(sa.ForeignKey("issues.id", ondelete="CASCADE"), nullable=False)
    body = orm.mapped_column(sa.Text, nullable=False)


def fetch_rows(statement: Any) -> list[tuple[Any, ...]]:
    with engine.connect() as connection:
        rows = connection.execute(statement)
        return [
            tuple(it.astimezone(UTC) if isinstance(it, datetime) else it for it in row)
            for row in rows
        ]


def select_ids(*conditions: Any) -> list[str]:
    return [row[0] for row in fetch_rows(select(Issue.id).where(*conditions).order_by(Issue.id))]


def select_values(*values: Any) -> list[tuple[Any, ...]]:
    return fetch_rows(select(*values).select_from(Issue).order_by(Issue.id))


def load_issues(option: Any) -> list[Any]:
    with orm.Session(engine) as session:
        issues = session.scalars(
            select(Issue).options(option).order_by(Issue.id).offset(0).limit(3)
        ).unique()
        return [
            (it.id, it.owner and it.owner.name, it.details, [one.body for one in it.comments])
            for it in issues
        ]


def write_issues() -> list[Any]:
    with orm.Session(engine) as session:
        for index in range(3):
            issue = Issue(
                id=f"b-{index}",
                title="new",
                created_at=MARCH,
                details={"n": index},
                token=uuid.UUID(int=9),
            )
            issue.comments = [Comment(id=10 + index, body="é")]
            session.add(issue)
        session.commit()
        session.get_one(Issue, "b-1").priority = Issue.priority + 5
        session.delete(session.get_one(Issue, "b-2"))
        with session.begin_nested() as savepoint:
            session.execute(sa.delete(Comment))
            savepoint.rollback()
        upsert = postgresql.insert(User).values(
            [{"id": 2, "name": "bobby"}, {"id": 4, "name": "eve"}]
        )
        session.execute(
            upsert.on_conflict_do_update(index_elements=["id"], set_={"name": upsert.excluded.name})
        )
        session.execute(sa.update(Issue), [{"id": "b-0", "estimate": 2.5}])
        session.commit()
    return [
        select_values(Issue.id, Issue.priority, Issue.estimate),
        fetch_rows(select(Comment.id).order_by("id")),
    ]


def describe_columns(table: str) -> list[Any]:
    columns = sa.inspect(engine).get_columns(table)
    return [
        (it["name"], repr(it["type"]), it["nullable"], it["default"], it["autoincrement"])
        for it in columns
    ]


def count_automapped_comments() -> list[int]:
    base = automap_base()
    base.prepare(autoload_with=engine)
    with orm.Session(engine) as session:
        return [
            len(it.comments_collection) for it in session.query(base.classes.issues).order_by("id")
        ]


def compare_models() -> list[str]:
    with engine.connect() as connection:
        differences = compare_metadata(MigrationContext.configure(connection), Base.metadata)
        return sorted(f"{it[0]} {it[1].name}" for it in differences)


def create_tables() -> list[str]:
    metadata = sa.MetaData()
    Base.metadata.create_all(engine)
    columns = [
        sa.Column("id", sa.Text, primary_key=True),
        sa.Column("at", sa.DateTime(timezone=True), index=True),
    ]
    sa.Table("Notes", metadata, *columns)
    metadata.create_all(engine)
    names = sorted(sa.inspect(engine).get_table_names())
    metadata.drop_all(engine)
    return names


def write_frame() -> Any:
    frame = pandas.DataFrame({"n": [1, 2], "x": [0.5, None], "s": ["a", None], "f": [True, False]})
    frame.to_sql("frame", engine, index=False)
    frame.to_sql("frame", engine, index=False, if_exists="replace")
    frame.to_sql("frame", engine, index=False, if_exists="append", method="multi")
    return pandas.read_sql("frame", engine).to_csv()


def describe_frame(frame: pandas.DataFrame) -> Any:
    return frame.sort_values("id").to_csv(index=False), [str(it) for it in frame.dtypes]


def inspect_server() -> Any:
    return sa.inspect(engine)


report_calls(
    {
        "load with joins": lambda: load_issues(orm.joinedload(Issue.comments)),
        "load with IN": lambda: load_issues(orm.selectinload(Issue.comments)),
        "load with a subquery": lambda: load_issues(orm.subqueryload(Issue.comments)),
        "offset": lambda: fetch_rows(select(Issue.id).order_by(Issue.id).offset(2)),
        "fetch": lambda: fetch_rows(select(Issue.id).order_by(Issue.id).offset(1).fetch(2)),
        "count": lambda: fetch_rows(select(func.count()).select_from(select(Issue).subquery())),
        "in": lambda: [select_ids(Issue.priority.in_(it)) for it in ([1, 3], [])],
        "tuple in": lambda: select_ids(
            sa.tuple_(Issue.priority, Issue.is_open).in_([(2, True), (3, False)])
        ),
        "any": lambda: select_ids(
            Issue.id == sa.any_(sa.literal(["a-1", "a-3"], postgresql.ARRAY(sa.Text)))
        ),
        "any of an array": lambda: select_ids(Issue.priority == sa.any_(postgresql.array([1, 3]))),
        "exists": lambda: select_ids(Issue.comments.any(Comment.body == "third")),
        "patterns": lambda: [
            select_ids(Issue.title.contains("0%", autoescape=True)),
            select_ids(Issue.title.ilike("FIX%")),
        ],
        "regexp": lambda: select_ids(Issue.title.regexp_match("^re")),
        "json": lambda: [
            select_ids(Issue.details["n"].as_integer() > 9),
            select_ids(Issue.details["kind"].astext == "task"),
        ],
        "json values": lambda: select_values(
            Issue.details["tags"][0], Issue.details["done"].as_boolean()
        ),
        "json path": lambda: select_values(Issue.details[("tags", 1)].astext),
        "json containment": lambda: select_ids(Issue.details.contains({"tags": ["y"]})),
        "json key": lambda: select_ids(Issue.details.has_key("done")),
        "uuid": lambda: select_ids(Issue.token == uuid.UUID(int=3)),
        "interval": lambda: select_ids(Issue.created_at + timedelta(days=1) > MARCH),
        "age": lambda: select_ids(
            Issue.created_at < func.now() - timedelta(hours=1, microseconds=5)
        ),
        "interval literal": lambda: select_values(
            Issue.created_at + sa.text("interval '1 month 2 hours'")
        ),
        "date": lambda: select_ids(sa.cast(Issue.created_at, sa.Date) == date(2026, 2, 28)),
        "date_trunc": lambda: select_values(func.date_trunc("month", Issue.created_at)),
        "extract": lambda: select_ids(sa.extract("year", Issue.created_at) == 2026),
        "greatest": lambda: select_values(
            func.greatest(Issue.estimate, 1.0), func.least(Issue.owner_id, Issue.priority)
        ),
        "division": lambda: [float(it[0]) for it in select_values(Issue.priority / 2)],
        "group": lambda: fetch_rows(
            select(Issue.is_open, func.max(Issue.created_at))
            .group_by(Issue.is_open)
            .order_by("is_open")
        ),
        "bool_or": lambda: fetch_rows(
            select(func.bool_or(Issue.is_open), func.bool_and(Issue.is_open))
        ),
        "window": lambda: select_values(func.rank().over(order_by=Issue.priority)),
        "union": lambda: fetch_rows(
            select(User.name).limit(9).union(select(Comment.body)).order_by("name")
        ),
        "has_table": lambda: [
            inspect_server().has_table(it) for it in ("issues", "open_issues", "absent", "ISSUES")
        ],
        "names": lambda: [
            sorted(inspect_server().get_table_names()),
            inspect_server().get_view_names(),
        ],
        "schemas": lambda: [
            inspect_server().default_schema_name,
            "public" in inspect_server().get_schema_names(),
        ],
        "absent objects": lambda: [
            inspect_server().get_sequence_names(),
            inspect_server().get_materialized_view_names(),
        ],
        "columns": lambda: [describe_columns(it) for it in ("issues", "open_issues")],
        "primary keys": lambda: [
            inspect_server().get_pk_constraint(it) for it in ("issues", "labels")
        ],
        "foreign keys": lambda: [
            inspect_server().get_foreign_keys(it) for it in ("issues", "comments", "users")
        ],
        "indexes": lambda: [
            inspect_server().get_indexes(it) for it in ("issues", "users", "comments")
        ],
        "unique constraints": lambda: inspect_server().get_unique_constraints("users"),
        "checks": lambda: inspect_server().get_check_constraints("issues"),
        "table comment": lambda: inspect_server().get_table_comment("issues"),
        "automap": count_automapped_comments,
        "alembic": compare_models,
        "read_sql of a query": lambda: describe_frame(
            pandas.read_sql("SELECT id, estimate, created_at FROM issues", engine)
        ),
        "read_sql of a table": lambda: describe_frame(pandas.read_sql("issues", engine)),
        "read_sql in chunks": lambda: [
            len(it) for it in pandas.read_sql(select(Issue.id), engine, chunksize=3)
        ],
        "write": write_issues,
        "create_all": create_tables,
        "to_sql": write_frame,
    }
)
