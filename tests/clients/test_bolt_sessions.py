"""The epochs of one driver session, whose uncommitted transactions give it no bookmark."""

import signal
import subprocess
from typing import Callable

import pytest

from clients.test_bolt import DIRECTORY
from clients.test_bolt_protocol import BEGIN, PULL, RUN, SUCCESS, BoltConnection
from harness.client import wait_until
from harness.cluster import Cluster

# A driver for each URL stands for one whose pool has a connection to each gateway. It prints the
# epochs of a transaction that ends with the given statement, and of the next transaction. The
# ending "abandon" leaves it open, and a process id kills that process.
SCRIPT = """
const neo4j = require("neo4j-driver");
const [ending, metadata, token, nextQuery, ...urls] = process.argv.slice(1);
const [first, second] = urls.map((url) => neo4j.driver(url, neo4j.auth.bearer(token)));
const printEpoch = async (runner, query = "RETURN epochgraph.epoch()") =>
  console.log(`${(await runner.run(query)).records[0].get(0)}`);
(async () => {
  const session = first.session();
  const transaction = session.beginTransaction({ metadata: JSON.parse(metadata) });
  await printEpoch(transaction);
  if (Number(ending)) process.kill(Number(ending), "SIGKILL");
  if (ending === "rollback") await transaction.rollback();
  else if (ending !== "abandon") await transaction.run(ending).catch(() => {});
  if (ending !== "abandon") await session.close();
  await printEpoch(second.session({ bookmarks: session.lastBookmarks() }), nextQuery || undefined);
  process.exit();
})();
"""


def list_urls(cluster: Cluster) -> list[str]:
    return [f"bolt://{node['bolt']}" for node in cluster.get_nodes("gateway")]


def read_session_epochs(
    urls: list[str], ending: str, metadata: str = "{}", token: str = "", next_query: str = ""
) -> list[int]:
    command = ["node", "-e", SCRIPT, ending, metadata, token, next_query, *urls]
    return list(map(int, subprocess.check_output(command, cwd=DIRECTORY, timeout=60).split()))


def start_stalled_cluster(start_cluster: Callable[..., Cluster], down_count: int) -> Cluster:
    cluster = start_cluster(partitions=1, storage_nodes=3, sequencers=1, gateways=2)
    storage_ids = [node["id"] for node in cluster.get_nodes("storage")]
    cluster.signal_nodes(storage_ids[:down_count], signal.SIGKILL)
    client = cluster.create_client()
    wait_until(lambda: client.get_status()["blocking_partition"] == 0, "stalled partition")
    return cluster


@pytest.mark.parametrize("down_count", [2, 3])
def test_next_transaction_follows_an_uncommitted_unclosed_epoch(
    start_cluster: Callable[..., Cluster], down_count: int
) -> None:
    cluster = start_stalled_cluster(start_cluster, down_count)
    client = cluster.create_client()
    for ending in ("rollback", "RETURN 1 / 0"):
        first_epoch, next_epoch = read_session_epochs(
            list_urls(cluster), ending, '{"max_staleness_ms": 0}'
        )
        assert next_epoch >= first_epoch > client.post_query("RETURN 1").body["epoch"]


def test_next_transaction_follows_the_epoch_of_a_crashed_gateway(
    start_cluster: Callable[..., Cluster]
) -> None:
    cluster = start_stalled_cluster(start_cluster, down_count=2)
    pid = cluster.get_nodes("gateway")[0]["pid"]
    first_epoch, next_epoch = read_session_epochs(
        list_urls(cluster), str(pid), '{"max_staleness_ms": 0}'
    )
    assert next_epoch >= first_epoch > cluster.create_client(1).post_query("RETURN 1").body["epoch"]


def test_next_transaction_follows_the_epoch_of_one_that_stays_open(
    start_cluster: Callable[..., Cluster]
) -> None:
    """The first connection stands for one that only its client knows to be broken."""
    cluster = start_stalled_cluster(start_cluster, down_count=2)

    def read_epoch(connection: BoltConnection, metadata: dict) -> int:
        query = "RETURN 'epoch=' + toString(epochgraph.epoch())"
        assert connection.send_request(BEGIN, {"tx_metadata": metadata})[1] == SUCCESS
        assert connection.send_request(RUN, query, {}, {})[1] == SUCCESS
        return int(connection.send_request(PULL, {"n": -1}).split(b"epoch=")[1])

    def read_next_epoch() -> int:
        with BoltConnection(cluster, gateway_index=1) as connection:
            return read_epoch(connection, {})

    with BoltConnection(cluster) as first_connection:
        first_epoch = read_epoch(first_connection, {"max_staleness_ms": 0})
        assert first_epoch > cluster.create_client().post_query("RETURN 1").body["epoch"]
        wait_until(lambda: read_next_epoch() >= first_epoch, "epoch of the open transaction")


def test_transactions_continue_without_most_sequencers(
    start_cluster: Callable[..., Cluster]
) -> None:
    cluster = start_cluster(partitions=1, replicas=1, gateways=2)
    read_session_epochs(list_urls(cluster), "rollback")
    sequencer_ids = [node["id"] for node in cluster.get_nodes("sequencer")]
    cluster.signal_nodes(sequencer_ids[:2], signal.SIGKILL)
    client = cluster.create_client()
    wait_until(lambda: client.send_request("GET", "/readyz").status != 200, "unready gateway")
    first_epoch, next_epoch = read_session_epochs(list_urls(cluster), "rollback")
    assert next_epoch >= first_epoch
