"""The advice of `import --number-rows` for extended files of one command of release 0.2.0."""

from pathlib import Path

from harness.cluster import run_command
from harness.events import upsert_edge

EDGE_TYPE = {"endpoints": [["A", "A"]], "id": "int", "props": {"amount": "int"}}
SCHEMA = {"nodes": {"A": {"id": "int"}}, "edges": {"SENT": EDGE_TYPE}}


def write_edges(path: Path, amounts: list[int]) -> list[str]:
    path.write_text("from,to,amount\n" + "".join(f"1,2,{amount}\n" for amount in amounts))
    return ["--edges", f"SENT:A:A={path}"]


def test_advice_for_extended_files_keeps_later_edges(start_cluster, tmp_path: Path) -> None:
    source, upgraded = (start_cluster(partitions=1, replicas=1, sequencers=1) for _ in range(2))
    client = upgraded.create_client()
    client.put_schema(SCHEMA)
    source.create_client().put_schema(SCHEMA)
    files = write_edges(tmp_path / "a.csv", [10, 20, 30])
    files += write_edges(tmp_path / "b.csv", [40, 50, 60])
    for arguments in (files, write_edges(tmp_path / "c.csv", [70, 80, 90])):
        run_command("import", "--url", source.get_url(), "--number-rows", *arguments)
    # Release 0.2.0 wrote only the reservations and the edges.
    for stream in source.create_client().send_request("GET", "/v1/streams").body["streams"]:
        if stream["name"].startswith("import-rows-v1-"):
            client.append_events([{"op": "noop"}] * 2, stream["name"])
    edges = [upsert_edge("SENT", ("A", 1), ("A", 2), id, amount=10 * id) for id in range(1, 10)]
    client.append_events(edges, "import-0000000000000001-run1")

    write_edges(tmp_path / "b.csv", [40, 50, 60, 61, 62])
    command = ["import", "--url", upgraded.get_url(), "--number-rows", *files]
    refusal = run_command(*command, check=False)
    assert refusal.returncode == 1
    assert "import any additional rows or files separately" in refusal.stderr
    assert "only if each file has as many rows as before" in refusal.stderr

    command = ["import", "--url", upgraded.get_url(), "--number-rows"]
    new_rows = write_edges(tmp_path / "added.csv", [61, 62])
    run_command(*command, *new_rows)
    rows = client.fetch_rows("MATCH ()-[s:SENT]->() RETURN s.amount", max_staleness_ms=0)
    assert sorted(amount for [amount] in rows) == sorted([*range(10, 100, 10), 61, 62])
