"""Open bugs of queries. Each test passes once its bug is fixed."""

import pytest

from harness.client import Client
from harness.markers import expect_bug, require_fix

SCHEMA = {
    "nodes": {
        "Account": {"id": "int", "props": {"score": "int", "born": "timestamp"}},
        "Card": {"id": "string"},
    }
}


@pytest.fixture
def client(start_cluster) -> Client:
    client = start_cluster(partitions=1, replicas=1, sequencers=1).create_client()
    client.put_schema(SCHEMA)
    return client


@expect_bug("WRONG-23")
def test_digits_below_a_millisecond_are_kept_or_refused(client: Client) -> None:
    query = "RETURN datetime('2027-01-06T09:30:00.0009Z') > datetime('2027-01-06T09:30:00.0001Z')"
    require_fix(client.post_query(query).body.get("rows") != [[False]])


@expect_bug("WRONG-23")
def test_order_of_durations_agrees_with_their_equality(client: Client) -> None:
    query = "WITH duration('P1D') AS a, duration('PT24H') AS b RETURN (a <= b AND a >= b) = (a = b)"
    require_fix(client.fetch_rows(query) == [[True]])
