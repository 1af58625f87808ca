"""The configuration file's addresses replace those that the nodes have stored."""

import re

from harness.cluster import reserve_port_range, run_command


def test_cluster_moves_to_other_addresses(start_cluster):
    cluster = start_cluster(partitions=1)
    # After a membership change, storage nodes keep the addresses in a file.
    run_command("cluster", "add-node", "--dir", cluster.directory, "--role", "gateway")
    cluster.create_client().put_schema({"nodes": {"A": {"id": "int"}}})
    cluster.create_client().append_events([{"op": "upsert_node", "label": "A", "id": 1}])
    cluster.stop_nodes()

    base_port, port_lock = reserve_port_range()
    with port_lock:
        offset = base_port - cluster.base_port
        config_path = cluster.directory / "cluster.toml"
        text = config_path.read_text()
        config_path.write_text(
            re.sub(r"(?<=127.0.0.1:)\d+", lambda port: str(int(port[0]) + offset), text)
        )
        cluster.start_nodes()
        cluster.wait_until_healthy()
        client = cluster.create_client()
        client.append_events([{"op": "upsert_node", "label": "A", "id": 2}])
        assert client.fetch_rows("MATCH (a:A) RETURN count(a)") == [[2]]
        listed_nodes = client.send_request("GET", "/v1/nodes").get_success_body()["nodes"]
        assert [node.get("bolt") for node in listed_nodes] == [
            node.get("bolt") for node in cluster.get_nodes()
        ]
        cluster.stop_nodes()
