"""`import` into a graph that earlier imports and live streams have written."""

import re
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Iterable

import pytest

from harness.client import wait_until
from harness.cluster import BINARY, Cluster, run_command
from harness.events import upsert_edge
from harness.holding_proxy import HoldingProxy
from harness.import_tokens import count_edges, import_amounts, start_cluster_with_tokens

SCHEMA = {
    "nodes": {"Account": {"id": "int", "props": {"name": "string"}}},
    "edges": {
        "SENT": {
            "endpoints": [["Account", "Account"]],
            "id": "int",
            "props": {"amount": "int", "note": "string"},
        }
    },
}


@pytest.fixture
def cluster(start_cluster) -> Cluster:
    cluster = start_cluster(partitions=2, storage_nodes=3, settings={"retention_ms": 5000})
    cluster.create_client().put_schema(SCHEMA)
    return cluster


def run_import(cluster: Cluster, *arguments: object) -> None:
    run_command("import", "--url", cluster.get_url(), *arguments)


def get_refusal(cluster: Cluster, *arguments: object) -> str:
    result = run_command("import", "--url", cluster.get_url(), *arguments, check=False)
    assert result.returncode == 1, result.stderr
    return result.stderr


def interrupt_import(cluster: Cluster, arguments: list[str], passed_count: int) -> None:
    """Kills the import once the gateway has executed `passed_count` + 1 requests with events."""
    with HoldingProxy(cluster.create_client().address, "/events", passed_count) as proxy:
        command = [BINARY, "import", "--url", proxy.url, "--threads", "1", *arguments]
        with subprocess.Popen(command) as process:
            proxy.wait_for_held_reply()
            process.kill()


def write_accounts(directory: Path, name: str, row_count: int) -> list[str]:
    path = directory / f"{name[:10]}.csv"
    path.write_text("id,name\n" + "".join(f"{index},{name}\n" for index in range(row_count)))
    return ["--nodes", f"Account={path}"]


def write_edges(path: Path, values: Iterable[object], columns: str = "amount") -> list[str]:
    path.write_text(f"from,to,{columns}\n" + "".join(f"1,2,{value}\n" for value in values))
    return ["--number-rows", "--edges", f"SENT:Account:Account={path}"]


def fetch_column(cluster: Cluster, query: str) -> list:
    return sorted(row[0] for row in cluster.create_client().fetch_rows(query, max_staleness_ms=0))


def fetch_amounts(cluster: Cluster) -> list[int]:
    return fetch_column(cluster, "MATCH ()-[s:SENT]->() RETURN s.amount")


def test_interrupted_import_reloads_overwritten_rows(cluster: Cluster, tmp_path: Path) -> None:
    first = write_accounts(tmp_path, "a" * 1000, 3000)
    interrupt_import(cluster, first, passed_count=0)
    run_import(cluster, *write_accounts(tmp_path, "b", 10))
    run_import(cluster, *first)
    assert fetch_column(cluster, "MATCH (a:Account) RETURN DISTINCT size(a.name)") == [1000]


def test_repeated_import_reloads_rows_overwritten_during_it(
    cluster: Cluster, tmp_path: Path
) -> None:
    first = write_accounts(tmp_path, "a" * 1000, 3000)
    with HoldingProxy(cluster.create_client().address, "/events", 0) as proxy:
        with subprocess.Popen([BINARY, "import", "--url", proxy.url, "--threads", "1", *first]):
            proxy.wait_for_held_reply()
            run_import(cluster, *write_accounts(tmp_path, "b", 10))
            proxy.drop_held_replies()
    run_import(cluster, *first)
    assert fetch_column(cluster, "MATCH (a:Account) RETURN DISTINCT size(a.name)") == [1000]


def test_live_stream_may_have_the_prefix_of_imports(cluster: Cluster, tmp_path: Path) -> None:
    cluster.create_client().append_events([{"op": "noop"}], "import-feed")
    assert '"import-feed"' in get_refusal(cluster, *write_accounts(tmp_path, "a", 1))


def test_idle_live_stream_is_found_among_many(cluster: Cluster, tmp_path: Path) -> None:
    def add_streams(group: int) -> None:
        client = cluster.create_client()
        for index in range(21):
            reply = client.post_events(f"import-{group:08}{index:08}-run1", [{"op": "noop"}], 1)
            reply.get_success_body()

    cluster.create_client().append_events([{"op": "noop"}], "payments")
    with ThreadPoolExecutor(50) as executor:
        list(executor.map(add_streams, range(50)))
    client = cluster.create_client()
    epoch = client.get_status()["committed_epoch"]
    wait_until(lambda: client.get_status()["oldest_readable_epoch"] > epoch, "end of retention")
    assert '"payments"' in get_refusal(cluster, *write_accounts(tmp_path, "a", 1))
    assert len(client.get_status()["streams"]) == 1000


def test_row_numbers_and_id_columns_do_not_collide(cluster: Cluster, tmp_path: Path) -> None:
    run_import(cluster, *write_edges(tmp_path / "a.csv", ["1,10", "2,20"], "id,amount"))
    numbered = write_edges(tmp_path / "b.csv", [30, 40])
    assert "ids 1 to 2" in get_refusal(cluster, *numbered, "--first-row-number", 2)
    run_import(cluster, *numbered)
    with_ids = write_edges(tmp_path / "c.csv", ["4,50"], "id,amount")
    assert "row numbers 3 to 4" in get_refusal(cluster, *with_ids)
    assert fetch_amounts(cluster) == [10, 20, 30, 40]
    run_import(cluster, *with_ids, "--force")
    assert fetch_amounts(cluster) == [10, 20, 30, 50]


def test_corrected_rows_and_options_are_not_added_again(cluster: Cluster, tmp_path: Path) -> None:
    rows = [f"{amount},NA" for amount in range(100)]
    original = write_edges(tmp_path / "a.csv", rows, "amount,note")
    run_import(cluster, *original)
    corrected = write_edges(tmp_path / "b.csv", ["-1,", *rows[1:-1], "-2,"], "amount,note")
    for arguments in (corrected, [*corrected, "--null", "NA"], [*original, "--column", "note="]):
        assert "--first-row-number 1 if" in get_refusal(cluster, *arguments)
    rescaled = write_edges(tmp_path / "a.csv", range(1000, 1100))
    assert "--first-row-number 1 if" in get_refusal(cluster, *rescaled)
    run_import(cluster, *rescaled, "--first-row-number", 1)
    assert fetch_amounts(cluster) == list(range(1000, 1100))


def test_every_file_of_a_directory_is_remembered(cluster: Cluster, tmp_path: Path) -> None:
    directory = tmp_path / "parts"
    directory.mkdir()
    for index in range(20):
        write_edges(directory / f"{index:02}.csv", [index, 100 + index])
    arguments = ["--number-rows", "--edges", f"SENT:Account:Account={directory}"]
    run_import(cluster, *arguments)
    corrected = write_edges(directory / "18.csv", [18, 500])
    assert "--first-row-number 37 if" in get_refusal(cluster, *corrected)
    run_import(cluster, *corrected, "--first-row-number", 37)
    run_import(cluster, *arguments, "--first-row-number", 1)
    assert fetch_amounts(cluster) == [*range(20), *range(100, 118), 119, 500]


def test_extended_file_does_not_overwrite_a_later_import(cluster: Cluster, tmp_path: Path) -> None:
    run_import(cluster, *write_edges(tmp_path / "monday.csv", [1, 2]))
    run_import(cluster, *write_edges(tmp_path / "tuesday.csv", [11, 12]))
    extended = write_edges(tmp_path / "monday.csv", [1, 2, 3])
    assert "--first-row-number 1 " not in get_refusal(cluster, *extended)
    assert "ids 3 to 4" in get_refusal(cluster, *extended, "--first-row-number", 1)
    run_import(cluster, *write_edges(tmp_path / "late.csv", [3]))
    assert fetch_amounts(cluster) == [1, 2, 3, 11, 12]


def test_overlapping_runs_share_their_row_numbers(cluster: Cluster, tmp_path: Path) -> None:
    arguments = write_edges(tmp_path / "a.csv", [1, 2])
    with HoldingProxy(cluster.create_client().address, "/events", 0) as proxy:
        with subprocess.Popen([BINARY, "import", "--url", proxy.url, *arguments]) as process:
            proxy.wait_for_held_reply()
            run_import(cluster, *arguments)
            proxy.drop_held_replies()
    assert process.returncode == 0 and fetch_amounts(cluster) == [1, 2]


def test_late_confirmation_changes_no_row_numbers(cluster: Cluster, tmp_path: Path) -> None:
    client = cluster.create_client()
    arguments = write_edges(tmp_path / "a.csv", [1, 2])
    interrupt_import(cluster, arguments, passed_count=0)
    (stream,) = wait_until(lambda: client.get_status()["streams"], "announced reservation")
    run_import(cluster, *arguments)
    client.post_events(stream["name"], [{"op": "noop"}], 2).get_success_body()
    run_import(cluster, *arguments)
    assert fetch_amounts(cluster) == [1, 2]


def test_restarted_gateway_lists_no_streams_before_it_has_them(cluster: Cluster) -> None:
    cluster.create_client().append_events([{"op": "noop"}], "payments")
    cluster.stop_nodes()
    cluster.start_node(cluster.get_nodes("gateway")[0]["id"])
    client = cluster.create_client()
    reply = wait_until(lambda: [client.send_request("GET", "/v1/streams?timeout_ms=200")], "reply")
    assert reply[0].status >= 500
    cluster.start_nodes()
    page = wait_until(lambda: client.send_request("GET", "/v1/streams").body.get("streams"), "list")
    assert page == [{"name": "payments", "accepted_seq": 1}]


def test_first_number_does_not_overwrite_another_file(cluster: Cluster, tmp_path: Path) -> None:
    run_import(cluster, *write_edges(tmp_path / "monday.csv", [1, 2]))
    unrelated = write_edges(tmp_path / "tuesday.csv", [11, 12])
    for number in (1, 2):
        assert "ids 1 to 2" in get_refusal(cluster, *unrelated, "--first-row-number", number)
    for _ in range(2):
        run_import(cluster, *unrelated, "--first-row-number", 3)
    assert fetch_amounts(cluster) == [1, 2, 11, 12]


def test_renamed_file_with_another_column_is_recognized(cluster: Cluster, tmp_path: Path) -> None:
    def write_export(name: str, header: str, suffix: str) -> list[str]:
        rows = "".join(f"{index},{index + 1}{suffix}\n" for index in range(50))
        (tmp_path / name).write_text(f"{header}\n{rows}")
        return ["--number-rows", "--edges", f"SENT:Account:Account={tmp_path / name}"]

    run_import(cluster, *write_export("a.csv", "from,to", ""))
    extended = write_export("b.csv", "from,to,amount", ",5")
    assert "--first-row-number 1 if" in get_refusal(cluster, *extended)


def test_forced_row_numbers_avoid_the_ids_of_events(cluster: Cluster, tmp_path: Path) -> None:
    def send_edge(edge_id: int) -> None:
        event = upsert_edge("SENT", ("Account", 1), ("Account", 2), edge_id, amount=edge_id)
        cluster.create_client().append_events([event])

    send_edge(1)
    for amounts in ([10, 11], [10, 11], [12]):
        run_import(cluster, *write_edges(tmp_path / f"{amounts[0]}.csv", amounts), "--force")
    send_edge(2)
    assert fetch_amounts(cluster) == [1, 2, 10, 11, 12]


@pytest.mark.parametrize("id_type", ["int", "string"])
def test_excerpt_of_a_numbered_file_adds_no_edges(
    start_cluster, tmp_path: Path, id_type: str
) -> None:
    cluster = start_cluster(partitions=2, replicas=1)
    properties = {"amount": "float", "at": "timestamp", "order": "string", "is_new": "bool"}
    edge_type = {"endpoints": [["Card", "Card"]], "id": id_type, "props": properties}
    cluster.create_client().put_schema(
        {"nodes": {"Card": {"id": id_type}}, "edges": {"SENT": edge_type}}
    )

    def write_rows(name: str, rows: list[str]) -> list[str]:
        (tmp_path / name).write_text("from,to,amount,at,order,is_new\n" + "\n".join(rows))
        return ["--number-rows", "--edges", f"SENT:Card:Card={tmp_path / name}"]

    rows = [f"1,2,{index}.1,2027-01-06T09:30:00Z,a'{index},true" for index in range(1000)]
    rows[50:52] = ["1,2,1e20,1970-01-20T00:00:00Z,,", '1,1,-0.0,,"",false']
    run_import(cluster, *write_rows("all.csv", rows))
    for excerpt in (rows[50:52], rows[100:103] + ["3,4,,,,"], rows[200:230]):
        refusal = get_refusal(cluster, *write_rows("excerpt.csv", excerpt))
        assert "--first-row-number 1001 if all rows are new" in refusal
    run_import(cluster, *write_rows("excerpt.csv", rows[50:52]), "--first-row-number", 1001)
    run_import(cluster, *write_rows("later.csv", [rows[7], rows[8].replace("09:30", "09:31")]))
    assert len(fetch_column(cluster, "MATCH ()-[s:SENT]->() RETURN s.id")) == 1004


def test_role_ingest_imports_further_numbered_files(
    start_cluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    cluster = start_cluster_with_tokens(start_cluster, monkeypatch)
    import_amounts(cluster, tmp_path / "monday.csv", range(100))
    import_amounts(cluster, tmp_path / "tuesday.csv", range(100, 102))
    assert count_edges(cluster) == 102


def test_role_ingest_refuses_a_file_within_an_earlier_period(
    start_cluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    cluster = start_cluster_with_tokens(start_cluster, monkeypatch)

    def write_day(day: int, minutes: range) -> list[str]:
        path = tmp_path / f"{day}-{minutes.start}.csv"
        rows = "".join(f"a,b,2027-01-0{day}T09:{minute:02}:00Z\n" for minute in minutes)
        path.write_text("from,to,at\n" + rows)
        return ["--number-rows", "--edges", f"SENT:Card:Card={path}"]

    for day, row_count in ((3, 10), (1, 5), (2, 60), (2, 60)):
        run_import(cluster, *write_day(day, range(row_count)))
    excerpt = write_day(2, range(30, 32))
    assert "--first-row-number 76 if all rows are new" in get_refusal(cluster, *excerpt)
    path = tmp_path / "two_days.csv"
    path.write_text("from,to,at\na,b,2027-01-02T09:31:00Z\na,b,2027-01-03T09:04:00Z\n")
    refusal = get_refusal(cluster, "--number-rows", "--edges", f"SENT:Card:Card={path}")
    assert "may be an excerpt" in refusal and count_edges(cluster) == 75
    run_import(cluster, *excerpt, "--first-row-number", 76)
    assert count_edges(cluster) == 77


def test_role_ingest_refuses_an_excerpt_with_a_sparse_second_timestamp(
    start_cluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    cluster = start_cluster_with_tokens(start_cluster, monkeypatch)

    def write_hours(hours: range) -> list[str]:
        path = tmp_path / f"{hours.start}.csv"
        times = {hour: f"2027-01-01T{hour:02}:00:00Z" for hour in hours}
        rows = [f"a,b,{time},{time if hour % 4 == 0 else ''}\n" for hour, time in times.items()]
        path.write_text("from,to,at,approved_at\n" + "".join(rows))
        return ["--number-rows", "--edges", f"SENT:Card:Card={path}"]

    for hours in (range(8), range(8, 16)):
        run_import(cluster, *write_hours(hours))
    assert "may be an excerpt" in get_refusal(cluster, *write_hours(range(5, 13, 7)))
    run_import(cluster, *write_hours(range(16, 24)))
    assert count_edges(cluster) == 24


def test_role_ingest_does_not_count_the_rows_of_other_periods(
    start_cluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    cluster = start_cluster_with_tokens(start_cluster, monkeypatch)
    path = tmp_path / "day.csv"
    for day, target, minutes in ((1, "b", range(9)), (2, "b", (0, 8)), (2, "c", range(1, 7))):
        times = [f"2027-01-0{day}T09:0{minute}:00Z" for minute in minutes]
        rows = [f"a,{target},{time},2020-01-01T00:00:00Z\n" for time in times]
        path.write_text("from,to,at,approved_at\n" + "".join(rows))
        run_import(cluster, "--number-rows", "--edges", f"SENT:Card:Card={path}")
    assert count_edges(cluster) == 17


def test_overlapping_export_adds_no_edges(cluster: Cluster, tmp_path: Path) -> None:
    run_import(cluster, *write_edges(tmp_path / "monday.csv", range(1000, 2000)))
    for amounts in (range(1999, 3000), range(1998, 3000), range(1001), range(1040)):
        refusal = get_refusal(cluster, *write_edges(tmp_path / "tuesday.csv", amounts))
        assert "first or last rows" in refusal and "--first-row-number 1001 if" in refusal
    run_import(cluster, *write_edges(tmp_path / "tuesday.csv", [2000, 1999, 2001]))
    assert len(fetch_amounts(cluster)) == 1003


def test_overlapping_files_of_one_command_add_no_edges(cluster: Cluster, tmp_path: Path) -> None:
    directory = tmp_path / "exports"
    directory.mkdir()
    write_edges(directory / "monday.csv", range(100, 200))
    arguments = ["--number-rows", "--edges", f"SENT:Account:Account={directory}"]
    for bounds in ((100, 200), (190, 300), (199, 300), (0, 101), (150, 152), (0, 300)):
        write_edges(directory / "tuesday.csv", range(*bounds))
        assert "--first-row-number 1 if all rows are different" in get_refusal(cluster, *arguments)
    write_edges(directory / "tuesday.csv", [150, 101, 100, 199, 198])
    run_import(cluster, *arguments)
    assert len(fetch_amounts(cluster)) == 105


def test_overlap_with_other_columns_adds_no_edges(cluster: Cluster, tmp_path: Path) -> None:
    def write_notes(*bounds: int) -> list[str]:
        rows = [f"{amount},a" for amount in range(*bounds)]
        return write_edges(tmp_path / "notes.csv", rows, "amount,note")

    run_import(cluster, *write_edges(tmp_path / "monday.csv", range(100, 200)))
    for bounds in ((198, 300), (0, 102)):
        assert "has rows of an earlier import" in get_refusal(cluster, *write_notes(*bounds))
    run_import(cluster, *write_notes(200, 300))
    without_notes = write_edges(tmp_path / "wednesday.csv", range(295, 400))
    assert "has rows of an earlier import" in get_refusal(cluster, *without_notes)
    assert fetch_amounts(cluster) == list(range(100, 300))


def test_lookup_ignores_string_ids_beyond_the_integers(start_cluster, tmp_path: Path) -> None:
    cluster = start_cluster(partitions=1, replicas=1)
    edge_type = {**SCHEMA["edges"]["SENT"], "id": "string"}
    cluster.create_client().put_schema({**SCHEMA, "edges": {"SENT": edge_type}})
    run_import(cluster, *write_edges(tmp_path / "a.csv", ["7" * 23 + ",5"], "id,amount"))
    run_import(cluster, *write_edges(tmp_path / "b.csv", [1]))
    run_import(cluster, *write_edges(tmp_path / "c.csv", [5]))
    assert fetch_amounts(cluster) == [1, 5, 5]


@pytest.mark.parametrize("is_repeated", [False, True])
def test_row_numbers_avoid_the_id_columns_of_an_earlier_release(
    start_cluster, cluster: Cluster, tmp_path: Path, is_repeated: bool
) -> None:
    numbered = write_edges(tmp_path / "a.csv", [10, 20])
    run_import(cluster, *numbered)
    streams = cluster.create_client().send_request("GET", "/v1/streams").body["streams"]
    [reservation] = [row["name"] for row in streams if row["name"].startswith("import-rows-v1-")]

    # What release 0.2.0 writes for that file, and for one with an id column.
    upgraded = start_cluster(partitions=1, replicas=1, sequencers=1)
    client = upgraded.create_client()
    client.put_schema(SCHEMA)
    client.append_events([{"op": "noop"}] * 2, reservation)
    edges = [
        upsert_edge("SENT", ("Account", 1), ("Account", 2), id, amount=10 * id) for id in (1, 2, 3)
    ]
    client.append_events(edges[:2], "import-0000000000000001-run1")
    client.append_events(edges[2:], "import-0000000000000002-run1")

    for _ in range(2):
        if is_repeated:
            run_import(upgraded, *numbered)
        run_import(upgraded, *write_edges(tmp_path / "b.csv", [40, 50]))
    assert fetch_amounts(upgraded) == [10, 20, 30, 40, 50]


def write_refunds(path: Path, amounts: Iterable[int]) -> list[str]:
    write_edges(path, amounts)
    return ["--edges", f"REFUND:Account:Account={path}"]


def start_upgraded_cluster(
    start_cluster, numbered: list[str], reservation_seq: int, ids: Iterable[int]
) -> Cluster:
    """Has the streams of release 0.2.0: a reservation for `numbered`, and SENT edges with `ids`."""
    schema = {**SCHEMA, "edges": dict.fromkeys(["SENT", "REFUND"], SCHEMA["edges"]["SENT"])}
    source, upgraded = (start_cluster(partitions=1, replicas=1, sequencers=1) for _ in range(2))
    source.create_client().put_schema(schema)
    run_import(source, *numbered)
    streams = source.create_client().send_request("GET", "/v1/streams").body["streams"]
    [reservation] = [row["name"] for row in streams if row["name"].startswith("import-rows-v1-")]
    client = upgraded.create_client()
    client.put_schema(schema)
    if reservation_seq > 0:
        client.append_events([{"op": "noop"}] * reservation_seq, reservation)
    edges = [upsert_edge("SENT", ("Account", 1), ("Account", 2), id, amount=10 * id) for id in ids]
    client.append_events(edges, "import-0000000000000001-run1")
    return upgraded


def test_each_type_needs_a_first_row_number_after_an_upgrade(start_cluster, tmp_path: Path) -> None:
    first = [*write_refunds(tmp_path / "a.csv", [1, 2]), "--number-rows"]
    upgraded = start_upgraded_cluster(start_cluster, first, 0, [3, 4])
    run_import(upgraded, *first, "--first-row-number", 1)
    both = write_refunds(tmp_path / "b.csv", [5, 6]) + write_edges(tmp_path / "c.csv", [70, 80])
    assert "did not record its edge ids" in get_refusal(upgraded, *both)
    run_import(upgraded, *both, "--first-row-number", 5)
    run_import(
        upgraded, *write_refunds(tmp_path / "d.csv", [7]), *write_edges(tmp_path / "e.csv", [90])
    )
    assert fetch_amounts(upgraded) == [30, 40, 70, 80, 90]


@pytest.mark.parametrize("is_repeated", [False, True])
@pytest.mark.parametrize("has_refunds", [False, True])
def test_extended_file_keeps_the_id_columns_of_an_earlier_release(
    start_cluster, tmp_path: Path, has_refunds: bool, is_repeated: bool
) -> None:
    path = tmp_path / "a.csv"
    refunds = write_refunds(tmp_path / "b.csv", range(5)) if has_refunds else []
    numbered = write_edges(path, [10, 20]) + refunds
    upgraded = start_upgraded_cluster(start_cluster, numbered, 2, [1, 2, 3])
    if has_refunds:
        endpoints = (("Account", 1), ("Account", 2))
        edges = [upsert_edge("REFUND", *endpoints, id, amount=id - 1) for id in range(1, 6)]
        upgraded.create_client().append_events(edges, "import-0000000000000002-run1")
    if is_repeated:
        run_import(upgraded, *numbered)

    write_edges(path, [10, 21, 40])
    assert "--first-row-number 1 --force if" in get_refusal(upgraded, *numbered)
    assert "from an id column" in get_refusal(upgraded, *numbered, "--first-row-number", 1)

    write_edges(path, [10, 21])
    force = ["--force"] if has_refunds and not is_repeated else []
    run_import(upgraded, *numbered, "--first-row-number", 1, *force)
    run_import(upgraded, *write_edges(tmp_path / "c.csv", [40]))
    assert fetch_amounts(upgraded) == [10, 21, 30, 40]


def test_unconfirmed_numbers_of_an_earlier_release_are_refused(
    start_cluster, tmp_path: Path
) -> None:
    numbered = write_edges(tmp_path / "a.csv", [1, 2])
    upgraded = start_upgraded_cluster(start_cluster, numbered, 1, [2, 3])
    assert "has not confirmed the numbers from 1" in get_refusal(upgraded, *numbered)
    run_import(upgraded, *numbered, "--first-row-number", 4)
    run_import(upgraded, *numbered)
    run_import(upgraded, *write_edges(tmp_path / "b.csv", [5]))
    assert fetch_amounts(upgraded) == [1, 2, 5, 20, 30]


@pytest.mark.parametrize("has_refunds", [False, True])
def test_suggested_number_keeps_the_id_columns_of_an_earlier_release(
    start_cluster, tmp_path: Path, has_refunds: bool
) -> None:
    refunds = write_refunds(tmp_path / "r.csv", [1, 2]) + ["--number-rows"]
    upgraded = start_upgraded_cluster(start_cluster, refunds, 0, [1, 2, 3, 4])
    arguments = write_edges(tmp_path / "a.csv", [101, 102])
    if has_refunds:
        run_import(upgraded, *refunds, "--first-row-number", 1)
        arguments += write_refunds(tmp_path / "s.csv", [1, 7])
    else:
        arguments += write_edges(tmp_path / "b.csv", [102, 104])[1:]
    refusal = get_refusal(upgraded, *arguments)
    [number] = re.findall(r"--first-row-number (\d+) if all rows are", refusal)
    run_import(upgraded, *arguments, "--first-row-number", number)
    assert fetch_amounts(upgraded)[:6] == [10, 20, 30, 40, 101, 102]


def test_corrected_file_keeps_the_other_files_of_an_earlier_release(
    start_cluster, tmp_path: Path
) -> None:
    first = write_edges(tmp_path / "a.csv", [10, 20, 30])
    second = write_edges(tmp_path / "b.csv", [40, 50, 60])
    upgraded = start_upgraded_cluster(start_cluster, first + second[1:], 2, range(1, 7))
    write_edges(tmp_path / "b.csv", [40, 51, 60])
    extended = write_edges(tmp_path / "c.csv", [10, 20, 30, 35])
    shortened = write_edges(tmp_path / "d.csv", [10, 30])
    unrelated = write_edges(tmp_path / "e.csv", [70, 80, 90])
    for arguments in (
        second,
        second + first[1:],
        extended,
        shortened + second[1:],
        first + unrelated[1:],
    ):
        assert "of another file" in get_refusal(upgraded, *arguments, "--first-row-number", 1)
        assert "the numbers of each of its files" in get_refusal(upgraded, *arguments)

    assert "--first-row-number 1 if these" in get_refusal(upgraded, *first, *second[1:])
    run_import(upgraded, *first, *second[1:], "--first-row-number", 1)
    assert fetch_amounts(upgraded) == [10, 20, 30, 40, 51, 60]
    write_edges(tmp_path / "b.csv", [40, 52, 60])
    run_import(upgraded, *second, "--first-row-number", 4, "--force")
    assert fetch_amounts(upgraded) == [10, 20, 30, 40, 52, 60]
