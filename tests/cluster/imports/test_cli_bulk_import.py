"""`import` into an empty cluster as a bulk load, by one process and by several shards."""

import random
import signal
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness.cluster import Cluster, run_command
from harness.commands import add_shard_options, kill_command_at_request, run_commands, start_command
from harness.events import delete_node, upsert_node
from harness.holding_proxy import HoldingProxy

SCHEMA = {
    "nodes": {
        "Account": {
            "id": "string",
            "props": {"name": "string", "score": "int"},
            "merge": {"score": "sum"},
        }
    },
    "edges": {
        "SENT": {"endpoints": [["Account", "Account"]], "id": "int", "props": {"amount": "float"}}
    },
}
DUMP_QUERIES = [
    "MATCH (a:Account) RETURN a.id, a.name, a.score ORDER BY a.id",
    "MATCH (a)-[s:SENT]->(b) RETURN a.id, b.id, s.id, s.amount ORDER BY a.id, b.id, s.id",
]
COUNT_QUERY = "MATCH ()-[s:SENT]->() RETURN count(s), max(s.id)"


def start_empty_cluster(start_cluster, **options) -> Cluster:
    cluster = start_cluster(**({"partitions": 2, "replicas": 1} | options))
    cluster.create_client().put_schema(SCHEMA)
    return cluster


def write_files(directory: Path, seed: int) -> list[str]:
    """Returns the options for two files whose rows repeat ids, also those of other seeds."""
    draw = random.Random(seed).randrange
    nodes, edges = directory / f"nodes{seed}.csv", directory / f"edges{seed}.csv"
    node_rows = (f"a{draw(50)},{draw(9) or ''}\n" for _ in range(100))
    nodes.write_text(f"id,{['name', 'score'][seed % 2]}\n" + "".join(node_rows))
    edge_rows = (f"a{draw(60)},a{draw(9)},{draw(3)},{draw(9) or ''}\n" for _ in range(2000))
    edges.write_text("from,to,id,amount\n" + "".join(edge_rows))
    return ["--nodes", f"Account={nodes}", "--edges", f"SENT:Account:Account={edges}"]


def dump_graph(cluster: Cluster) -> list:
    return [cluster.create_client(1).fetch_rows(query) for query in DUMP_QUERIES]


def test_shards_equal_the_log_although_a_loader_and_servers_are_killed(start_cluster, tmp_path):
    files = [write_files(tmp_path, seed) for seed in range(3)]
    reference = start_empty_cluster(start_cluster)
    run_command("import", "--url", reference.get_url(), *sum(files, []))
    expected_graph = dump_graph(reference)
    reference.stop_nodes()

    cluster = start_empty_cluster(start_cluster, replicas=3, settings={"max_request_bytes": 20_000})
    client = cluster.create_client()
    shards = add_shard_options([["import", *options] for options in files])
    kill_command_at_request(client.address, "/v1/load/shares", 0, *shards[2])
    kill_command_at_request(client.address, "/v1/load/runs", 2, *shards[0])
    assert client.post_query("RETURN 1").error_code == "UNAVAILABLE"
    node_ids = [cluster.get_nodes(role)[0]["id"] for role in ("storage", "gateway")]
    cluster.signal_nodes(node_ids, signal.SIGKILL)
    urls = ["--url", f"{cluster.get_url(0)},{cluster.get_url(1)}"]
    run_commands(shards[:2], *urls)
    assert dump_graph(cluster) == expected_graph

    run_command(*shards[2], *urls)
    (tmp_path / "nodes2.csv").write_text("id\nother\n")
    assert "SEQUENCE_CONFLICT" in run_command(*shards[2], *urls, check=False).stderr
    result = run_command(*add_shard_options([["import", *files[0]]])[0], *urls, check=False)
    assert result.returncode == 1 and "without data" in result.stderr
    assert dump_graph(cluster) == expected_graph
    cluster.create_client(1).append_events([delete_node(("Account", "a1"))])
    result = run_command(*shards[0], *urls, check=False)
    assert result.returncode == 1 and "has written since" in result.stderr


def test_other_import_waits_for_a_bulk_import_or_its_abort(start_cluster, tmp_path):
    cluster = start_empty_cluster(start_cluster)
    client, url = cluster.create_client(), ["--url", cluster.get_url()]
    shard = add_shard_options([["import", *write_files(tmp_path, 0)]])[0]
    other = ["import", *write_files(tmp_path, 1)]
    kill_command_at_request(client.address, "/v1/load/runs", 0, *shard)
    for reply in (
        client.post_query("RETURN 1"),
        client.post_events("producer", [{"op": "noop"}], 1),
        client.send_request(
            "PUT", "/v1/sources/s", {"brokers": client.address, "topic": "t", "start": "earliest"}
        ),
    ):
        assert reply.status == 503 and 'bulk load "import-' in reply.body["error"]["message"]
    result = run_command(*other, *url, "--retry-seconds", 0, check=False)
    assert result.returncode == 1 and "import --abort" in result.stderr
    run_command("import", "--abort", *url)
    assert client.fetch_rows(COUNT_QUERY) == [[0, None]]

    kill_command_at_request(client.address, "/v1/load/runs", 0, *shard)
    with HoldingProxy(client.address, "/v1/load", 1) as proxy:
        waiting_import = start_command(*other, "--url", proxy.url)
        proxy.wait_for_held_reply()
        proxy.drop_held_replies()
        run_command(*shard, *url)
        assert waiting_import.wait(60) == 0
    assert all(client.fetch_rows("MATCH (a:Account) RETURN count(a.name), count(a.score)")[0])


def test_large_import_is_a_bulk_load_that_resumes(start_cluster, tmp_path):
    cluster = start_empty_cluster(start_cluster, partitions=1)
    client, url = cluster.create_client(), ["--url", cluster.get_url()]
    (tmp_path / "nodes.csv").write_text("id\n" + "a\nb\n" * 500_000)
    (tmp_path / "edges.csv").write_text("from,to,id\na,b,1\nb,a,2\n")
    edge_import = ["import", "--edges", f"SENT:Account:Account={tmp_path}/edges.csv"]
    command = [*edge_import, "--nodes", f"Account={tmp_path}/nodes.csv"]
    kill_command_at_request(client.address, "/v1/load/runs", 0, *command)
    assert "Resuming" in run_command(*command, *url).stderr
    assert client.get_status()["load"]["phase"] == "committed"
    assert "1000002 of 1000002 rows" in run_command(*command, *url).stderr
    assert client.fetch_rows(COUNT_QUERY) == [[2, 2]]

    (tmp_path / "edges.csv").write_text("from,to,id\na,a,3\n")
    run_command(*edge_import, *url)
    assert client.fetch_rows(COUNT_QUERY) == [[3, 3]]


def test_shard_fails_if_its_load_was_replaced_while_it_waited(start_cluster, tmp_path):
    cluster = start_empty_cluster(start_cluster, partitions=1)
    url = ["--url", cluster.get_url()]
    commands = [["import", *write_files(tmp_path, seed)] for seed in range(3)]
    with HoldingProxy(cluster.create_client().address, "/v1/load/commit", 0) as proxy:
        with start_command(*add_shard_options(commands[:2])[0], "--url", proxy.url) as shard:
            proxy.wait_for_held_reply()
            shard.send_signal(signal.SIGSTOP)
            try:
                run_command("import", "--abort", *url)
                run_commands(add_shard_options(commands[1:]), *url)
            finally:
                proxy.drop_held_replies()
                shard.send_signal(signal.SIGCONT)
            assert shard.wait(120) == 1


def test_import_is_repeated_after_a_destructive_schema_change(start_cluster, tmp_path):
    def put_ttl(duration: str | None) -> None:
        """Without `duration`, drops the edge type."""
        edge_type = {"endpoints": [["A", "A"]], "props": {"at": "timestamp"}}
        edge_type["ttl"] = {"property": "at", "duration": duration}
        schema = {"nodes": {"A": {"id": "int"}}, "edges": {"E": edge_type} if duration else {}}
        client.send_lossy_schema(schema).get_success_body()

    cluster = start_cluster(partitions=1, replicas=1, sequencers=1, gateways=1)
    client, query = cluster.create_client(), "MATCH ()-[e:E]->() RETURN count(e)"
    (tmp_path / "edges.csv").write_text("from,to,at\n1,2,2020-01-01T00:00:00Z\n")
    command = ["import", "--url", cluster.get_url(), "--edges", f"E:A:A={tmp_path}/edges.csv"]
    put_ttl("P1D")
    run_command(*command)
    for deleting_duration in ("P1D", "P1D", None):
        put_ttl(deleting_duration)
        put_ttl("P99999D")
        assert client.fetch_rows(query) == [[0]]
        run_command(*command)
        assert client.fetch_rows(query) == [[1]]


def test_online_import_keeps_the_cluster_serving(start_cluster, tmp_path):
    client = start_empty_cluster(start_cluster, partitions=1).create_client()
    (tmp_path / "nodes.csv").write_text("id\n" + "a\nb\n" * 500_000)
    command = ["import", "--online", "--nodes", f"Account={tmp_path}/nodes.csv"]
    kill_command_at_request(client.address, "/events", 0, *command)
    epoch = client.append_events([{"op": "noop"}])["epoch"]
    assert client.fetch_rows("MATCH (a:Account) RETURN count(a)", min_epoch=epoch) == [[2]]
    assert client.get_status()["load"] is None


@pytest.fixture
def summed_import(tmp_path) -> list[str]:
    (tmp_path / "scores.csv").write_text("id,score\na,1\na,2\n")
    return ["import", "--force", "--nodes", f"Account={tmp_path}/scores.csv"]


@pytest.mark.parametrize("first_attempt", ["killed", "sharded"])
def test_repeated_import_adds_to_a_sum_only_on_request(start_cluster, summed_import, first_attempt):
    cluster = start_empty_cluster(start_cluster, partitions=1)
    client, command = cluster.create_client(), [*summed_import, "--url", cluster.get_url()]
    if first_attempt == "killed":
        kill_command_at_request(client.address, "/events", 0, *summed_import)
    else:
        run_commands(add_shard_options([command]))
    for options, expected_sum in (([], 103), ([], 203), (["--run", 2], 306), (["--run", 2], 406)):
        client.append_events([upsert_node(("Account", "a"), score=100)])
        run_command(*command, *options)
        assert client.fetch_rows("MATCH (a:Account) RETURN a.score") == [[expected_sum]]
    assert "pass --run 3" in run_command(*command).stderr
    assert "run 3 of these" in run_command(*command, "--run", 4, check=False).stderr


def test_summed_import_needs_a_run_after_an_unknown_legacy_import(start_cluster, summed_import):
    cluster = start_empty_cluster(start_cluster, partitions=1)
    client, command = cluster.create_client(), [*summed_import, "--url", cluster.get_url()]
    client.append_events([{"op": "noop"}], "import-0123456789abcdef-1")
    assert "pass --run 1" in run_command(*command, check=False).stderr
    run_command(*command, "--run", 1)
    assert client.fetch_rows("MATCH (a:Account) RETURN a.score") == [[3]]


def test_wait_for_a_missing_shard_times_out_and_names_it(start_cluster, tmp_path):
    cluster = start_empty_cluster(start_cluster, partitions=1)
    shards = add_shard_options(
        [["import", "--url", cluster.get_url(), *write_files(tmp_path, seed)] for seed in range(2)]
    )
    result = run_command(*shards[0], "--wait-seconds", 0, check=False)
    assert result.returncode == 1 and "1 of 2 shards (index 1)" in result.stderr
    run_command(*shards[1])
    assert all(
        cluster.create_client().fetch_rows(
            "MATCH (a:Account) RETURN count(a.name), count(a.score)"
        )[0]
    )


def test_key_of_two_shards_fails_the_load(start_cluster, tmp_path):
    cluster = start_cluster(partitions=2, replicas=1)
    properties = {"props": {"amount": "float", "total": "int"}, "merge": {"total": "sum"}}
    edge_types = {"SENT": SCHEMA["edges"]["SENT"] | properties}
    cluster.create_client().put_schema(SCHEMA | {"edges": edge_types})

    def run_shards(column: str, amounts: list[int]) -> list[str]:
        """Returns the standard error of each shard that fails."""
        processes = []
        for index, amount in enumerate(amounts):
            path = tmp_path / f"{index}.csv"
            path.write_text(f"from,to,reference,{column}\na,b,x,{amount}\nb,a,r{index},1\n")
            options = ["--edges", f"SENT:Account:Account={path}", "--id-from", "reference"]
            options += ["--shard-count", 2, "--shard-index", index, "--url", cluster.get_url()]
            processes.append(executor.submit(run_command, "import", *options, check=False))
        results = [process.result() for process in processes]
        return [result.stderr for result in results if result.returncode != 0]

    with ThreadPoolExecutor(2) as executor:
        for column, amounts in [("amount", [1, 2]), ("total", [1, 1])]:
            errors = run_shards(column, amounts)
            assert len(errors) == 2
            for text in errors:
                assert 'two shards have a row of "SENT" from the Account "a"' in text
                assert "other values or a sum" in text
            run_command("import", "--abort", "--url", cluster.get_url())
        assert run_shards("amount", [1, 1]) == []
    assert cluster.create_client().fetch_rows(COUNT_QUERY)[0][0] == 3
