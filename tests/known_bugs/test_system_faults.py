"""Open bugs under faults of a disk or of name resolution, which system_faults.c injects."""

import signal
import subprocess
import time
from pathlib import Path
from typing import Callable

import pytest

from harness.client import wait_until
from harness.cluster import Cluster
from harness.events import upsert_node
from harness.markers import BugIsPresent, expect_bug
from harness.memory_limits import restart_with_prefix

SCHEMA = {"nodes": {"Card": {"id": "int", "props": {"note": "string"}}}}


@pytest.fixture
def restart_with_faults(tmp_path: Path) -> Callable[..., None]:
    """A function that restarts a node. Its keyword arguments are variables of system_faults.c."""
    library_path = tmp_path / "system_faults.so"
    source_path = Path(__file__).with_name("system_faults.c")
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library_path, source_path], check=True)

    def restart_node(cluster: Cluster, node_id: str, **faults: object) -> None:
        variables = [f"{name}={value}" for name, value in faults.items()]
        restart_with_prefix(cluster, node_id, ["env", f"LD_PRELOAD={library_path}", *variables])

    return restart_node


@expect_bug("CRASH-94", is_race=True)
def test_writes_resume_after_a_crash_during_a_rejoin(
    start_small_cluster, restart_with_faults
) -> None:
    cluster = start_small_cluster(sequencers=3)
    cluster.create_client().put_schema(SCHEMA)
    cluster.wait_until_healthy()

    def count_elections() -> int:
        return sum(path.read_text().count("elected leader") for path in log_paths)

    log_paths = [cluster.directory / f"logs/{node_id}.log" for node_id in ("n1", "n2")]
    cluster.signal_nodes(["n2", "n3"], signal.SIGKILL)
    time.sleep(1)
    election_count = count_elections()
    # The slow syncs delay the commit of the entry that records this start of n2.
    restart_with_faults(cluster, "n2", SYNC_DELAY_MS=300)
    deadline = time.monotonic() + 8
    wait_until(lambda: count_elections() > election_count or time.monotonic() > deadline, "leader")
    time.sleep(0.5)  # The first sync commits the term, and the second would commit that entry.
    restart_with_faults(cluster, "n2")
    reply = cluster.create_client().post_events("s", [{"op": "noop"}], 1, timeout_ms=6000)
    if reply.status in (503, 504):
        raise BugIsPresent(reply.body)
    reply.get_success_body()


@expect_bug("CRASH-97")
def test_ingestion_continues_while_name_resolution_blocks(
    start_small_cluster, restart_with_faults, tmp_path: Path
) -> None:
    cluster = start_small_cluster({"compute_threads": 1}, replicas=3, storage_nodes=3)
    cluster.create_client().put_schema(SCHEMA)
    peer = cluster.get_nodes("storage")[0]
    config_path, block_path = cluster.directory / "cluster.toml", tmp_path / "resolver_block"
    named_address = peer["address"].replace("127.0.0.1", "localhost")
    config_path.write_text(config_path.read_text().replace(peer["address"], named_address))
    cluster.signal_nodes([peer["id"]], signal.SIGKILL)
    block_path.touch()
    try:
        gateway_id = cluster.get_nodes("gateway")[0]["id"]
        restart_with_faults(cluster, gateway_id, RESOLVER_BLOCK_PATH=block_path)
        client = cluster.create_client()
        wait_until(
            lambda: client.get_status()["leader"] and block_path.read_bytes(), "blocked resolution"
        )
        client.set_socket_timeout(4)
        # A body of over 8 KiB is parsed on a compute thread.
        client.post_events("s", [upsert_node(("Card", 1), note="x" * 20_000)], 1).get_success_body()
    except TimeoutError as error:
        raise BugIsPresent("no acknowledgement within 4 s") from error
    finally:
        block_path.unlink()
