"""`import`, `export`, `backup` and `restore` with s3:// locations."""

import collections
import io
import itertools
import os
import random
import re
import ssl
import subprocess
import threading
from pathlib import Path

import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq
import pytest

from harness.client import wait_until
from harness.cluster import BINARY, Cluster, run_command
from harness.commands import add_shard_options, run_commands
from harness.events import upsert_node
from harness.warehouse_graph import SCHEMA, create_graph, fetch_graph
from peers.warehouse.s3_server import ACCESS_KEY_ID, SECRET_ACCESS_KEY, Bucket, FaultProxy, S3Server

SMALL_LAYOUT = {"replicas": 1, "sequencers": 1, "gateways": 1, "storage_nodes": 1}
# The commands that write, verify and load a location.
COMMANDS = {
    "backup": (["backup", "--to"], ["restore", "--from"]),
    "export": (["export", "--to"], ["import", "--from"]),
}


@pytest.fixture(scope="module")
def origin(start_module_cluster) -> Cluster:
    cluster = start_module_cluster(partitions=3, **SMALL_LAYOUT)
    create_graph(cluster.create_client())
    return cluster


@pytest.fixture
def target(start_cluster) -> Cluster:
    return start_cluster(partitions=2, **SMALL_LAYOUT)


def run_client(cluster: Cluster, *arguments, **options) -> subprocess.CompletedProcess:
    result = run_command(*arguments, "--url", cluster.get_url(), **options)
    for credential in (ACCESS_KEY_ID, SECRET_ACCESS_KEY, "Signature="):
        assert credential not in result.stdout + result.stderr
    return result


def get_failure(cluster: Cluster, *arguments, **options) -> str:
    result = run_client(cluster, *arguments, check=False, **options)
    assert result.returncode == 1, result.stderr
    return result.stderr


def assert_graphs_are_equal(left: Cluster, right: Cluster) -> None:
    assert fetch_graph(left.create_client()) == fetch_graph(right.create_client())


def test_import_of_objects_and_a_partitioned_prefix(bucket, target, tmp_path: Path):
    target.create_client().put_schema(SCHEMA)
    notes = ["a b+c", "ü&=/%", "<x>"]
    pq.write_to_dataset(pa.table({"id": [0, 1, 2], "note": notes}), tmp_path / "parts", ["note"])
    bucket.upload_directory(tmp_path / "parts", "a+b ü")
    bucket.put_object("a+b ü/_SUCCESS", b"")
    bucket.put_object("a+b ü/empty.csv", b"")
    bucket.put_object("a+b ü2/other.csv", b"id\n-1\n")
    # More than one page of a listing.
    for index in range(1000):
        bucket.put_object(f"a+b ü/_{index}", b"")
    text = "id\n" + "".join(f"c{index * 0x9E3779B97F4A7C15:x}\n" for index in range(50_000))
    bucket.put_object("cards.zst", pa.compress(text.encode(), "zstd", asbytes=True))
    arguments = [f"Account={bucket.url}/a+b ü/", f"Card={bucket.url}/cards.zst"]
    assert "Imported 50003 rows" in run_client(target, "import", "--nodes", *arguments).stdout
    rows = target.create_client().fetch_rows("MATCH (a:Account) RETURN a.note ORDER BY a.id")
    assert rows == [[note] for note in notes]
    error = get_failure(target, "import", "--nodes", f"Card={bucket.url}/missing")
    assert f"{bucket.url}/missing failed with HTTP status 404 NoSuchKey" in error


def encode_accounts(file_format: str, note: str) -> bytes:
    """The size does not depend on `note`, and needs several requests."""
    table = pa.table({"id": range(30_000), "note": 30_000 * [note]})
    output = io.BytesIO()
    if file_format == "csv":
        pyarrow.csv.write_csv(table, output)
    else:
        pq.write_table(table, output, compression="none")
    return output.getvalue()


@pytest.mark.parametrize("file_format", ["csv", "parquet"])
def test_replaced_object_is_refused_at_every_request(s3_server, bucket, target, file_format: str):
    target.create_client().put_schema(SCHEMA)
    old_contents, new_contents = (encode_accounts(file_format, note) for note in ("old", "new"))
    assert len(old_contents) == len(new_contents)
    arguments = ["import", "--nodes", f"Account={bucket.url}/a", "--dry-run"]
    # The first request tests for a directory, and the second opens the object.
    for replacement_number in itertools.count(3):
        bucket.put_object("a", old_contents)
        request_numbers = itertools.count(1)

        def replace_object(*_, numbers=request_numbers, expected=replacement_number) -> None:
            if next(numbers) == expected:
                bucket.put_object("a", new_contents)

        with FaultProxy(s3_server, replace_object) as proxy:
            result = run_client(target, *arguments, check=False, env=proxy.environment)
        if next(request_numbers) <= replacement_number:
            break
        assert result.returncode == 1 and "/a changed while it was read" in result.stderr
    assert result.returncode == 0 and replacement_number > 5


def test_large_row_group_is_downloaded_once(s3_server, bucket, target):
    target.create_client().put_schema(SCHEMA)
    request_counts = []
    for row_count in (100_000, 1_000_000):
        output = io.BytesIO()
        pq.write_table(pa.table({"id": row_count * [7]}), output, row_count)
        bucket.put_object("a", output.getvalue())
        requests = []
        with FaultProxy(s3_server, lambda *request, log=requests: log.append(request)) as proxy:
            arguments = ["import", "--nodes", f"Account={bucket.url}/a", "--dry-run"]
            result = run_client(target, *arguments, "--threads", 8, env=proxy.environment)
        assert f"Validated {row_count} rows" in result.stdout
        request_counts.append(len(requests))
    assert request_counts[0] == request_counts[1]


@pytest.mark.parametrize("kind", COMMANDS)
def test_round_trip_through_errors_and_lost_responses(
    s3_server, bucket, start_cluster, target, tmp_path: Path, kind: str
):
    write_command, load_command = COMMANDS[kind]
    origin = start_cluster(partitions=1, **SMALL_LAYOUT)
    create_graph(origin.create_client())
    generator = random.Random(1)
    for index in range(100, 110):
        note = generator.randbytes(2_000_000).hex()
        origin.create_client().append_events([upsert_node(("Account", index), note=note)])
    attempt_counts = collections.Counter()

    def select_fault(method: str, target: str) -> int | str | None:
        attempt_counts[method, target] += 1
        attempt_number = attempt_counts[method, target] % 3
        if method == "POST" and "uploadId=" in target:
            return {1: 200}.get(attempt_number)
        return {1: 503, 2: "drop"}.get(attempt_number)

    with FaultProxy(s3_server, select_fault) as proxy:
        run_client(origin, *write_command, f"{bucket.url}/out/", env=proxy.environment)
    assert any("partNumber=2" in target for _, target in attempt_counts)
    assert not [key for key in bucket.list_keys() if key.endswith((".lock", ".tmp"))]
    run_client(target, *load_command, f"{bucket.url}/out")
    assert_graphs_are_equal(origin, target)
    assert "already contains" in get_failure(origin, *write_command, f"{bucket.url}/out")
    if kind == "backup":
        bucket.download_directory("out", tmp_path / "copy")
        for location in (tmp_path / "copy", f"{bucket.url}/out"):
            assert "intact" in run_command("backup", "verify", location).stdout
        bucket.put_object("out/partition-00000.edges", bucket.get_object("out/manifest"))
        assert run_command("backup", "verify", f"{bucket.url}/out", check=False).returncode == 1


@pytest.mark.parametrize("is_completed", [True, False])
def test_unknown_upload_succeeds_only_if_its_object_is_complete(
    s3_server: S3Server, bucket: Bucket, target: Cluster, is_completed: bool
) -> None:
    client = target.create_client()
    client.put_schema(SCHEMA)
    generator = random.Random(1)
    for index in range(16):
        note = generator.randbytes(2_000_000).hex()
        client.append_events([upsert_node(("Account", index), note=note)])
    attempt_counts = collections.Counter()

    def select_fault(method: str, path: str) -> str | None:
        if method != "POST" or "uploadId" not in path:
            return None
        attempt_counts[path] += 1
        return "drop" if is_completed and attempt_counts[path] == 1 else "NoSuchUpload"

    with FaultProxy(s3_server, select_fault) as proxy:
        command = ["backup", "--to", f"{bucket.url}/out"]
        result = run_client(target, *command, check=False, env=proxy.environment)
    assert attempt_counts and (result.returncode == 0) == is_completed, result.stderr
    verification = run_command("backup", "verify", f"{bucket.url}/out", check=False)
    assert (verification.returncode == 0) == is_completed


def test_export_whose_manifest_fails_removes_its_files(
    s3_server: S3Server, bucket: Bucket, origin: Cluster
) -> None:
    def refuse_manifest(method: str, path: str) -> int | None:
        return 403 if method == "PUT" and "manifest" in path else None

    with FaultProxy(s3_server, refuse_manifest) as proxy:
        get_failure(origin, "export", "--to", f"{bucket.url}/out", env=proxy.environment)
    assert bucket.list_keys() == []


def test_shards_share_a_prefix(bucket, origin, target):
    location = f"{bucket.url}/out"
    epoch = run_client(origin, "backup", "prepare", "--to", location).stdout.strip()
    shards = add_shard_options([["backup", "--to", location, "--epoch", epoch]] * 3)
    run_commands(shards[:2], "--url", origin.get_url())
    assert "unfinished" in get_failure(target, "restore", "--from", location)
    run_client(origin, *shards[2])
    run_client(target, "restore", "--from", location)
    assert_graphs_are_equal(origin, target)


@pytest.mark.parametrize("kind", COMMANDS)
def test_killed_writer_leaves_nothing_intact(s3_server, bucket, origin, target, kind: str):
    write_command, load_command = COMMANDS[kind]
    location = f"{bucket.url}/out"
    is_held, is_released = threading.Event(), threading.Event()

    def hold_manifest(method: str, target: str) -> int | None:
        if method != "PUT" or "manifest" not in target:
            return None
        is_held.set()
        is_released.wait()
        return 500

    with FaultProxy(s3_server, hold_manifest) as proxy:
        command = [BINARY, *write_command, location, "--url", origin.get_url()]
        with subprocess.Popen(command, env=proxy.environment) as process:
            try:
                wait_until(is_held.is_set, "upload of the manifest")
                keys = bucket.list_keys()
                assert re.search(
                    "being written|empty", get_failure(origin, *write_command, location)
                )
                assert bucket.list_keys() == keys and len(keys) > 6
            finally:
                process.kill()
                is_released.set()
    assert "unfinished" in get_failure(target, *load_command, location)
    if kind == "backup":
        assert "unfinished" in run_command("backup", "verify", location, check=False).stderr
        assert f"delete {location}/backup.lock" in get_failure(origin, *write_command, location)
        bucket.client.delete_object(Bucket=bucket.name, Key="out/backup.lock")
        run_client(origin, *write_command, location)
        run_command("backup", "verify", location)


@pytest.mark.parametrize("kind", COMMANDS)
def test_refused_upload_fails_and_can_be_repeated(s3_server, bucket, origin, target, kind: str):
    write_command, load_command = COMMANDS[kind]
    location = f"{bucket.url}/out"
    with FaultProxy(s3_server, lambda _, target: 403 if "edges" in target else None) as proxy:
        error = get_failure(origin, *write_command, location, env=proxy.environment)
    assert "HTTP status 403 Injected; check the AWS credentials" in error
    assert "unfinished" in get_failure(target, *load_command, location)
    run_client(origin, *write_command, location)
    run_client(target, *load_command, location)
    assert_graphs_are_equal(origin, target)


def test_one_of_two_simultaneous_backups_gets_the_lock(s3_server, bucket, origin):
    barrier = threading.Barrier(2, timeout=60)

    def wait_for_both_writers(method: str, target: str) -> None:
        if method == "PUT" and target.endswith(".lock"):
            barrier.wait()
        elif method == "PUT":
            wait_until(lambda: 1 in [process.poll() for process in processes], "refused backup")

    with FaultProxy(s3_server, wait_for_both_writers) as proxy:
        command = [BINARY, "backup", "--to", f"{bucket.url}/out", "--url", origin.get_url()]
        options = {"env": proxy.environment, "stderr": subprocess.PIPE, "text": True}
        processes = [subprocess.Popen(command, **options) for _ in range(2)]
        errors = "".join(process.communicate()[1] for process in processes)
    assert sorted(process.returncode for process in processes) == [0, 1]
    assert "another backup or export is being written" in errors
    run_command("backup", "verify", f"{bucket.url}/out")


def test_credentials_come_from_variables_or_a_file(bucket, origin, tmp_path: Path):
    command = ["export", "--to", f"{bucket.url}/out"]
    environment = {**os.environ, "AWS_SECRET_ACCESS_KEY": "wrong"}
    assert "403 SignatureDoesNotMatch" in get_failure(origin, *command, env=environment)
    environment.update(AWS_ACCESS_KEY_ID="", AWS_SECRET_ACCESS_KEY="", AWS_PROFILE="a.b")
    assert "needs both AWS_ACCESS_KEY_ID" in get_failure(origin, *command, env=environment)
    (tmp_path / ".aws").mkdir()
    (tmp_path / ".aws/credentials").write_text(
        f"# Comment\r\n[a.b]\r\naws_access_key_id = {ACCESS_KEY_ID}\r\n"
        f"aws_secret_access_key={SECRET_ACCESS_KEY}\r\n"
    )
    run_client(origin, *command, env=environment)
    assert "NoSuchBucket" in get_failure(origin, "backup", "--to", "s3://missing-bucket/out")


def test_https_needs_a_trusted_certificate(s3_server, bucket, origin, tmp_path: Path):
    command = (
        "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:prime256v1 -nodes -subj /CN=s3"
    )
    command += " -addext subjectAltName=IP:127.0.0.1 -keyout s3.key -out s3.crt"
    subprocess.run(command.split(), cwd=tmp_path, check=True, capture_output=True)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(tmp_path / "s3.crt", tmp_path / "s3.key")
    proxy = FaultProxy(s3_server, lambda *_: None)
    proxy.socket = context.wrap_socket(proxy.socket, server_side=True)
    environment = proxy.environment | {"AWS_ENDPOINT_URL": f"https://127.0.0.1:{proxy.server_port}"}
    with proxy:
        arguments = ["backup", "--to", f"{bucket.url}/out"]
        assert "certificate" in get_failure(origin, *arguments, env=environment)
        run_client(origin, *arguments, env=environment | {"AWS_CA_BUNDLE": f"{tmp_path}/s3.crt"})
    run_command("backup", "verify", f"{bucket.url}/out")
