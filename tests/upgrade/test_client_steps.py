"""The changelog's upgrade steps for events, queries and imports. steps.py describes the form."""

from typing import Callable, Iterator

from harness.cluster import Cluster, run_command
from harness.events import delete_edge, delete_node, make_conditional, upsert_node
from harness.noop_streams import format_noops
from upgrade.steps import Upgrade, list_steps, run_upgrade

NOOP = {"op": "noop"}
PARTITION_COUNT = 32


def step_reserved_stream_name(upgrade: Upgrade) -> Iterator[None]:
    upgrade.client.append_events([NOOP], "epochgraph-requests")
    yield
    reply = upgrade.client.post_events("epochgraph-requests", [NOOP], 2)
    assert reply.status == 400 and "reserved" in str(reply.body)
    upgrade.client.append_events([NOOP], "renamed")


def step_over_100_streams(upgrade: Upgrade) -> Iterator[None]:
    client = upgrade.client
    for index in range(102):
        client.post_events(f"many{index}", [NOOP] * (1 + min(index, 1)), 1).get_success_body()
    assert "many0" in str(client.get_status()["streams"])
    yield
    client = upgrade.client
    assert "many0" not in str(client.get_status()["streams"])
    for path in ("/v1/status?stream_prefix=many0", "/v1/streams"):
        assert "many0" in str(client.send_request("GET", path).get_success_body()["streams"])


def step_empty_id(upgrade: Upgrade) -> Iterator[None]:
    node = ("Empty", "")
    upgrade.extend_schema(Empty={"id": "string", "props": {"n": "int"}})
    upgrade.client.append_events([upsert_node(node, n=1)], "empty")
    yield
    client, query = upgrade.client, "MATCH (e:Empty) RETURN e.n"
    assert client.post_events("empty", [upsert_node(node, n=2)], 2).error_code == "INVALID_EVENT"
    assert client.fetch_rows(query) == [[1]]
    client.append_events([make_conditional(upsert_node(node, n=3))], "empty")
    assert client.fetch_rows(query) == [[3]]
    client.append_events([delete_node(node)], "empty")
    assert client.fetch_rows(query) == []


def step_old_replay(upgrade: Upgrade) -> Iterator[None]:
    arguments = ("ingest", "--stream=long", upgrade.write_file("long", format_noops(1, 250_000)))
    upgrade.run_command(*arguments)
    yield
    upgrade.write_file("long", format_noops(1, 250_001))
    upgrade.run_command(*arguments, "--resume")
    assert upgrade.client.get_stream("long")["acknowledged_seq"] == 250_001


def step_properties_of_several_types(upgrade: Upgrade) -> Iterator[None]:
    upgrade.extend_schema(Number={"id": "int"}, Text={"id": "string"})
    upgrade.client.append_events([upsert_node(("Number", 77)), upsert_node(("Text", "t"))], "ids")
    unlabelled = "MATCH (n {id: $id}) RETURN n.id"
    filtered = "MATCH (n) WHERE n:Text AND n.id IN $ids RETURN n.id"
    assert upgrade.client.fetch_rows(unlabelled, {"id": "t"}) == [["t"]]
    assert upgrade.client.fetch_rows(filtered, {"ids": ["t", 77]}) == [["t"]]
    yield
    upgrade.assert_query_fails("INVALID_QUERY", unlabelled, id="t")
    upgrade.assert_query_fails("type error", filtered, ids=["t", 77])
    assert upgrade.client.fetch_rows(filtered, {"ids": ["t"]}) == [["t"]]
    for query in (
        "MATCH (n:Text {id: $id}) RETURN n.id",
        "MATCH (n) WHERE toString(n.id) = $id RETURN n.id",
        "MATCH (n:Text {id: $id}) RETURN n.id UNION MATCH (n:Number {id: 0}) RETURN n.id",
    ):
        assert upgrade.client.fetch_rows(query, {"id": "t"}) == [["t"]]


def step_map_projection_column(upgrade: Upgrade) -> Iterator[None]:
    query = "WITH {a: 1} AS m RETURN m {.a}"
    (old_name,) = upgrade.client.post_query(query).body["columns"]
    yield
    assert upgrade.client.post_query(query).body["columns"] == ["m"] != [old_name]
    assert upgrade.client.post_query(f"{query} AS `{old_name}`").body["columns"] == [old_name]


def step_numbered_rows(upgrade: Upgrade) -> Iterator[None]:
    sent = {"endpoints": [["Payer", "Payer"]], "id": "int", "props": {"amount": "int"}}
    upgrade.extend_schema(Payer={"id": "int"}, SENT=sent)
    path = upgrade.write_file("sent.csv", "from,to,amount\n1,2,5\n1,2,6\n")
    arguments = ("import", "--force", "--edges", f"SENT:Payer:Payer={path}")
    upgrade.run_command(*arguments, "--number-rows")
    yield
    upgrade.assert_command_fails("--number-rows", *arguments, "--number-rows")
    upgrade.assert_command_fails("--new-rows", *arguments, "--id-from", "amount")
    rows = upgrade.client.fetch_rows("MATCH ()-[s:SENT]->() RETURN s.id")
    deletes = [delete_edge("SENT", ("Payer", 1), ("Payer", 2), edge_id) for (edge_id,) in rows]
    upgrade.client.append_events(deletes, "deletes")
    upgrade.run_command(*arguments, "--id-from", "amount", "--new-rows")
    query = "MATCH ()-[s:SENT]->() RETURN s.amount ORDER BY s.amount"
    assert upgrade.client.fetch_rows(query) == [[5], [6]]


def step_ambiguous_file(upgrade: Upgrade) -> Iterator[None]:
    upgrade.extend_schema(Note={"id": "int", "props": {"text": "string"}})
    path = upgrade.write_file("notes.csv", 'id,text\n1,"a\nb"\n')
    arguments = ("import", "--force", "--nodes", f"Note={path}")
    upgrade.run_command(*arguments)
    yield
    upgrade.assert_command_fails("--quoting", *arguments)
    upgrade.run_command(*arguments, "--quoting", "csv")
    assert upgrade.client.fetch_rows("MATCH (n:Note) RETURN n.text") == [["a\nb"]]


def step_backup_to_a_url(upgrade: Upgrade) -> Iterator[None]:
    upgrade.run_command("backup", "--to", "s3://bucket/path")
    yield
    assert (upgrade.cluster.directory.parent / "s3:/bucket/path").is_dir()
    run_command("backup", "verify", upgrade.cluster.directory.parent / "s3:/bucket/path")


def step_many_node_deletes(upgrade: Upgrade) -> Iterator[None]:
    upgrade.extend_schema(Deleted={"id": "int"})
    events = [delete_node(("Deleted", 1))] * (1_000_000 // PARTITION_COUNT + 1)
    upgrade.client.append_events(events, "broadcast")
    yield
    reply = upgrade.client.post_events("broadcast", events, len(events) + 1)
    assert "max_broadcast_deletes" in str(reply.body)
    upgrade.client.append_events(events[1:], "broadcast")


def step_large_row(upgrade: Upgrade) -> Iterator[None]:
    upgrade.extend_schema(Large={"id": "int", "props": dict.fromkeys("abc", "string")})
    text, query = "x" * (6 << 20), "MATCH (n:Large) RETURN n.a, n.b, n.c"
    for name in "abc":
        upgrade.client.append_events([upsert_node(("Large", 1), **{name: text})], "large")
    assert upgrade.client.fetch_rows(query, timeout_ms=30_000) == [3 * [text]]
    yield
    upgrade.assert_query_fails("max_row_bytes", query)
    upgrade.add_setting(f"max_row_bytes = {32 << 20}")
    assert upgrade.client.fetch_rows(query, timeout_ms=30_000) == [3 * [text]]


def step_comparison_of_long_lists(upgrade: Upgrade) -> Iterator[None]:
    query = "RETURN size([i IN range(1, 300) WHERE nullIf($list, $list) IS NULL])"
    params = {"list": list(range(10_000))}
    assert upgrade.client.fetch_rows(query, params, timeout_ms=30_000) == [[300]]
    yield
    upgrade.assert_query_fails("max_expression_steps", query, **params)
    upgrade.add_setting("max_expression_steps = 10000000", "gateway")
    assert upgrade.client.fetch_rows(query, params, timeout_ms=30_000) == [[300]]


def test_client_steps(start_cluster: Callable[..., Cluster]) -> None:
    run_upgrade(start_cluster, list_steps(globals()), partitions=PARTITION_COUNT)
