"""Usage: driver_checks.py URL CHECK. Run by test_bolt.py, with the official Python driver."""

import contextlib
import datetime
import select
import sys
import time

import neo4j
import pytz

EPOCH_QUERY = "RETURN epochgraph.epoch()"


def check_values(driver):
    moment = datetime.datetime(2027, 1, 6, 9, 30, 0, 120_000, datetime.timezone.utc)
    query = "MATCH p = (:Account {id: $id})-[r {at: $at}]->(:Device)<--(:Card {id: 'c'}) RETURN p"
    (record,), summary, keys = driver.execute_query(query, id=17, at=moment)
    path = record["p"]
    assert keys == ["p"] and dict(path.end_node) == {"id": "c"}
    assert path.relationships[0]["at"].to_native() == moment
    assert path.relationships[1].start_node == path.end_node
    assert summary.metadata["epoch"] > 0 and summary.metadata["age_ms"] >= 0


def check_transaction(driver):
    with driver.session() as session:
        with session.begin_transaction(metadata={"include_positions": True}) as transaction:
            epoch = transaction.run(EPOCH_QUERY).single().value()
            time.sleep(0.5)
            metadata = transaction.run("UNWIND range(1, 5000) AS n RETURN n").consume().metadata
            assert (metadata["epoch"], metadata["positions"]) == (epoch, {"events": 3})
        assert session.last_bookmarks().raw_values == {f"epochgraph:{epoch}"}
    bookmarks = neo4j.Bookmarks.from_raw_values([f"epochgraph:{epoch + 20}"])
    with driver.session(bookmarks=bookmarks) as session:
        assert session.run(EPOCH_QUERY).single().value() >= epoch + 20


def check_temporal(driver: neo4j.Driver) -> None:
    zone = pytz.timezone("America/Los_Angeles")
    now = zone.localize(datetime.datetime(2027, 3, 13, 17))
    values = [now, now.replace(tzinfo=None), now.date(), now.time()]
    query = "RETURN $now.hour, $now + duration('PT24H'), $values, date($now)"
    ((hour, later, returned, date),) = driver.execute_query(query, now=now, values=values).records
    assert (hour, later.hour, later.tzinfo.zone) == (17, 18, zone.zone)
    assert [value.to_native() for value in returned] == values and date == now.date()


def expect_error(session: neo4j.Session, query: str | neo4j.Query, code: str) -> None:
    with session:
        try:
            session.run(query).consume()
        except neo4j.exceptions.Neo4jError as error:
            assert error.code.endswith(code) and not error.is_retryable(), error
        else:
            raise AssertionError(f"{query} succeeded")


def check_errors(driver):
    unreachable = neo4j.Query("RETURN 1", {"min_positions": {"missing": 1}}, timeout=0.1)
    expect_error(driver.session(), unreachable, "TransactionTimedOut")
    expect_error(driver.session(), "CREATE ()", "SyntaxError")
    expect_error(driver.session(database="staging"), "RETURN 1", "DatabaseNotFound")
    expect_error(driver.session(impersonated_user="analyst"), "RETURN 1", "Forbidden")
    assert driver.verify_authentication()


def check_fresh_sources(driver: neo4j.Driver) -> None:
    """The source "auth" is fresh, and another one is halted."""
    metadata = {"max_staleness_ms": 600_000, "fresh_sources": ["auth"]}
    with driver.session() as session, session.begin_transaction(metadata=metadata) as transaction:
        for _ in range(2):
            summary = transaction.run("RETURN 1").consume().metadata
            assert summary["fresh_sources"] == ["auth"] and summary["age_ms"] < 600_000
    expect_error(driver.session(), neo4j.Query("RETURN 1", {"fresh_sources": ["x"]}), "Invalid")


def check_failover(driver):
    """Prints each epoch, until standard input ends."""
    with driver.session() as session:
        while not select.select([sys.stdin], [], [], 0)[0]:
            # The driver leaves a connection loss during COMMIT to the application.
            with contextlib.suppress(neo4j.exceptions.IncompleteCommit):
                epoch = session.execute_read(lambda work: work.run(EPOCH_QUERY).single()[0])
                print(epoch, flush=True)


if __name__ == "__main__":
    with neo4j.GraphDatabase.driver(sys.argv[1]) as connected_driver:
        globals()["check_" + sys.argv[2]](connected_driver)
