"""Uses Django's ORM and introspection. The PG* variables name the server."""

import io
import os
import uuid
from datetime import UTC, date, datetime, timedelta
from typing import Any

import django
from django.conf import settings
from django.core.management import call_command
from django.db import connection, models, transaction
from django.db.models import Count, Exists, F, Max, OuterRef, Q, Subquery, Sum, Value, functions
from report import report_calls

settings.configure(
    DATABASES={
        "default": {"ENGINE": "django.db.backends.postgresql", "NAME": os.environ["PGDATABASE"]}
    },
    INSTALLED_APPS=["__main__"],
    TIME_ZONE="UTC",
)
django.setup()
MARCH = datetime(2026, 3, 1, tzinfo=UTC)


class User(models.Model):
    id = models.BigIntegerField(primary_key=True)
    name = models.TextField()

    class Meta:
        db_table = "users"


class Issue(models.Model):
    id = models.TextField(primary_key=True)
    title = models.TextField()
    owner = models.ForeignKey(User, models.SET_NULL, null=True)
    priority = models.BigIntegerField(default=2)
    estimate = models.FloatField(null=True)
    is_open = models.BooleanField(default=True)
    created_at = models.DateTimeField()
    metadata = models.JSONField(null=True)
    token = models.UUIDField(null=True)

    class Meta:
        db_table, ordering = "issues", ("id",)


class Comment(models.Model):
    id = models.BigIntegerField(primary_key=True)
    issue = models.ForeignKey(Issue, models.CASCADE, related_name="comments")
    body = models.TextField()

    class Meta:
        db_table, ordering = "comments", ("id",)


issues = Issue.objects


def select_ids(*conditions: Any, **lookups: Any) -> list[str]:
    return [issue.id for issue in issues.filter(*conditions, **lookups)]


def select_values(expression: Any) -> list[Any]:
    return list(issues.annotate(value=expression).order_by("id").values_list("value", flat=True))


def write_issues() -> list[Any]:
    with transaction.atomic():
        new = [
            Issue(
                id=f"b-{n}",
                title="new",
                created_at=MARCH,
                metadata={"n": n},
                token=uuid.UUID(int=n),
            )
            for n in (1, 2)
        ]
        issues.bulk_create(new)
        Comment.objects.bulk_create(
            [Comment(id=index, issue=new[0], body="é") for index in (10, 11)]
        )
        new[0].estimate, new[1].estimate = 1.5, None
        issues.bulk_update(new, ["estimate"])
        issues.filter(owner__name="ada").update(
            priority=F("priority") + 1, created_at=F("created_at") + timedelta(days=1)
        )
        User.objects.get_or_create(id=4, defaults={"name": "eve"})
        User.objects.update_or_create(id=2, defaults={"name": "bobby"})
        User.objects.bulk_create(
            [User(1, "ADA"), User(5, "joe")],
            update_conflicts=True,
            unique_fields=["id"],
            update_fields=["name"],
        )
        new[1].delete()
    return [
        list(issues.values_list()),
        list(User.objects.order_by("id").values_list()),
        Comment.objects.count(),
    ]


def inspect_database() -> str:
    output = io.StringIO()
    call_command("inspectdb", "users", "issues", "labels", stdout=output)
    return output.getvalue()


def list_constraints() -> list[Any]:
    with connection.cursor() as cursor:
        return sorted(connection.introspection.get_constraints(cursor, "issues").items())


report_calls(
    {
        "rows": lambda: list(issues.values_list()),
        "related": lambda: [
            (it.owner and it.owner.name, len(it.comments.all()))
            for it in issues.select_related("owner").prefetch_related("comments")
        ],
        "slices": lambda: [
            list(issues.values_list("id")[2:]),
            list(issues.values_list("id")[1:2]),
            issues.last().id,
        ],
        "iterator": lambda: [it.id for it in issues.iterator(chunk_size=3)],
        "count": lambda: [
            issues.count(),
            issues.filter(comments__body="first").distinct().count(),
            issues.exists(),
        ],
        "aggregate": lambda: issues.aggregate(
            Sum("priority"), Max("created_at"), open=Count("id", filter=Q(is_open=True))
        ),
        "annotate": lambda: select_values(Count("comments")),
        "subquery": lambda: select_values(
            Subquery(Comment.objects.filter(issue=OuterRef("id")).values("body")[:1])
        ),
        "exists": lambda: select_ids(~Exists(Comment.objects.filter(issue=OuterRef("id")))),
        "exclude": lambda: [it.id for it in issues.exclude(owner__name__in=["ada"])],
        "patterns": lambda: [
            select_ids(title__contains="_"),
            select_ids(title__istartswith="FIX"),
            select_ids(title__iregex="^R"),
        ],
        "union": lambda: list(
            issues.filter(priority=1)
            .values_list("id")
            .union(issues.filter(priority=3).values_list("id"))
            .order_by("id")
        ),
        "year": lambda: [
            select_ids(created_at__year=2026),
            select_ids(created_at__month=2),
            select_ids(created_at__week_day=1),
        ],
        "date": lambda: select_ids(created_at__date=date(2026, 2, 28)),
        "truncate": lambda: [
            select_values(it("created_at")) for it in (functions.TruncMonth, functions.TruncWeek)
        ],
        "truncate to a date": lambda: select_values(functions.TruncDate("created_at")),
        "interval": lambda: select_ids(created_at__gt=Value(MARCH) - timedelta(days=1)),
        "age": lambda: select_ids(created_at__lt=functions.Now() - timedelta(days=1)),
        "json": lambda: [
            select_ids(metadata__n__gt=9),
            select_ids(metadata__kind="task"),
            select_ids(metadata__done=True),
        ],
        "json path": lambda: select_ids(metadata__tags__0="x"),
        "json containment": lambda: select_ids(metadata__contains={"kind": "bug"}),
        "json keys": lambda: [
            select_ids(metadata__has_key="done"),
            select_ids(metadata__done__isnull=True),
        ],
        "functions": lambda: [
            select_values(it)
            for it in (functions.Greatest("owner_id", "priority"), functions.Length("title"))
        ],
        "concat": lambda: select_values(
            functions.Concat("id", Value(": "), "title", output_field=models.TextField())
        ),
        "table names": lambda: connection.introspection.table_names(include_views=True),
        "constraints": list_constraints,
        "inspectdb": inspect_database,
        "write": write_issues,
    }
)
