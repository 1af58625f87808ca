"""Stored sources survive an upgrade and a rotation of the cluster secret."""

from pathlib import Path

from cluster.cli.test_cli_security import run_deployment
from cluster.test_release_fixtures import (  # noqa: F401
    Release,
    prepare_stored_cluster,
    release,
    stored_cluster,
)
from harness.client import wait_until
from harness.events import upsert_node
from harness.kafka_mock import MockKafka
from harness.kafka_source import Source, make_people
from harness.model import SCHEMA


def test_source_of_a_release_resumes(release, stored_cluster):  # noqa: F811
    wait_until((stored_cluster.directory / "source.secret").exists, "encryption of the password")
    logs = release.history["source"]["partitions"]
    with MockKafka() as kafka:
        kafka.create_topic("orders", len(logs))
        for partition, log in enumerate(logs):
            # The first ones are below the saved offset.
            ids = [-100] * len(log) + [-1 - partition]
            kafka.produce_messages("orders", partition, [upsert_node(("Shop", id)) for id in ids])
        source = Source(stored_cluster.create_client(), "orders", kafka.brokers)
        has_cluster_id = source.get_status()["cluster_id"] is not None
        source.put_definition()
        if has_cluster_id:  # Since 0.2.0. Each mock cluster has another id.
            source.wait_for_state("halted", "belong to the Kafka cluster")
            return
        source.wait_for_offsets([len(log) + 1 for log in logs])
    rows = source.client.fetch_rows("MATCH (s:Shop) WHERE s.id < 0 RETURN s.id ORDER BY s.id DESC")
    assert rows == [[-1 - partition] for partition in range(len(logs))]


def test_plain_password_of_a_release_is_erased(release: Release) -> None:  # noqa: F811
    cluster = prepare_stored_cluster(release)
    path = cluster.directory / "cluster.toml"
    settings = "[settings]\nretention_ms = 500\nerasure_delay_ms = 6000"
    path.write_text(path.read_text().replace("[settings]", settings))

    def has_password() -> bool:
        # wait_until repeats the scan if a file is removed during it.
        paths = [path for path in cluster.directory.glob("n*/**/*") if path.is_file()]
        return any(b"fixture-password" in path.read_bytes() for path in paths)

    assert has_password() == (not (cluster.directory / "source.secret").exists())
    with cluster:
        wait_until(lambda: not has_password(), "erasure")


def test_replaced_definition_is_erased_before_the_erasure_delay(start_cluster) -> None:
    settings = {"retention_ms": 500, "snapshot_interval_ms": 500, "segment_bytes": 4 << 20}
    cluster = start_cluster(partitions=1, storage_nodes=3, settings=settings)
    directories = [Path(node["data_dir"]) for node in cluster.get_nodes("sequencer")]

    def has_password() -> bool:
        # wait_until repeats the scan if a file is removed during it.
        paths = [path for root in directories for path in root.rglob("*") if path.is_file()]
        return any(b"ssl.key.password" in path.read_bytes() for path in paths)

    with MockKafka() as kafka:
        kafka.create_topic("orders", 1)
        source = Source(cluster.create_client(), "orders", kafka.brokers)
        # The retirement of the segments at start-up can erase only the first password.
        for _ in range(2):
            source.put_definition(properties={"ssl.key.password": "secret-1"})
            wait_until(has_password, "stored password")
            source.put_definition()
            wait_until(lambda: not has_password(), "erasure")


def test_secrets_follow_a_rotation_of_the_cluster_secret(tmp_path: Path):
    with MockKafka() as kafka, run_deployment(tmp_path) as deployment:
        kafka.create_topic("orders", 1)
        client = deployment.create_client(deployment.read_token("admin"))
        client.put_schema(SCHEMA)
        source = Source(client, "orders", kafka.brokers)
        source.put_definition(properties={"ssl.key.password": "secret-1"})
        path = deployment.config_path.with_name("cluster.secret")
        old_secret, new_secret = path.read_text().strip(), "n" * 64
        for secrets in ([old_secret, new_secret], [new_secret, old_secret], [new_secret]):
            path.write_text("\n".join(secrets))
            deployment.restart_failure_domains()
        kafka.produce_messages("orders", 0, make_people([1]))
        source.wait_for_offsets([1])
    stored = b"".join(path.read_bytes() for path in tmp_path.rglob("*") if path.is_file())
    assert stored.count(b"ssl.key.password") > 0 and stored.count(b"secret-1") == 0
    assert not path.with_name("source.secret").exists()


def test_only_an_admin_reads_the_values_of_invalid_messages(tmp_path: Path) -> None:
    card_number = "4111111111111111"
    with MockKafka() as kafka, run_deployment(tmp_path) as deployment:
        kafka.create_topic("orders", 1)
        admin, reader = (
            Source(deployment.create_client(deployment.read_token(role)), "orders", kafka.brokers)
            for role in ("admin", "read")
        )
        admin.client.put_schema(SCHEMA)
        message = upsert_node(("Person", card_number))
        kafka.produce_messages("orders", 0, [message, []] + [message] * 10)
        admin.put_definition()
        admin.wait_for_state("halted", card_number)
        assert reader.client.send_request("POST", f"{reader.path}/skip", {}).status == 403
        admin.skip_message(0, 0)
        assert card_number not in str(admin.get_quarantine())
        assert reader.wait_for_state("halted", "is invalid")["quarantined_count"] == 1
        for path in ("/v1/status", "/v1/sources", reader.path, f"{reader.path}/quarantine"):
            assert card_number not in str(
                reader.client.send_request("GET", path).get_success_body()
            )
