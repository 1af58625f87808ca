"""An Apache Kafka cluster on loopback, from the jars of pom.xml in build/kafka."""

import base64
import contextlib
import json
import os
import shutil
import signal
import subprocess
from pathlib import Path
from typing import Any, Iterable, Optional

from harness.client import wait_until
from harness.cluster import REPOSITORY, reserve_port_range

JAVA_COMMAND = [
    *("java", "-Xmx1g", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1"),
    *("-cp", f"{REPOSITORY}/build/kafka/*"),
]
USER_NAME, PASSWORD = "scorer", "secret-1"
START_TIMEOUT_S = 300


class KafkaCluster:
    """A context manager. Broker ids start at 1. Broker 1 is also the only controller."""

    def __init__(self, directory: Path, broker_count: int = 3):
        self.directory = directory
        self.broker_ids = list(range(1, broker_count + 1))
        # The first byte keeps the id from starting with a dash, like an option.
        self.cluster_id = base64.urlsafe_b64encode(b"k" + os.urandom(15)).decode().rstrip("=")
        self.base_port, self.port_lock = reserve_port_range()
        self.brokers = ",".join(self.get_address(broker_id) for broker_id in self.broker_ids)
        self.sasl_ssl_brokers = self.get_address(1, is_secure=True)
        self.certificate_path = directory / "broker.crt"
        self.processes: dict[int, subprocess.Popen] = {}
        self.cleanup = contextlib.ExitStack()

    def __enter__(self) -> "KafkaCluster":
        self.directory.mkdir(parents=True, exist_ok=True)
        self.cleanup.callback(self.port_lock.close)
        self.cleanup.callback(shutil.rmtree, self.directory / "data", ignore_errors=True)
        try:
            self.create_certificate()
            self.format_storage()
            self.command_process = self.start_java(
                "commands",
                [Path(__file__).with_name("KafkaCommands.java"), self.get_address(1)],
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
            )
            self.start_brokers(self.broker_ids)
        except BaseException:
            self.cleanup.close()
            raise
        return self

    def __exit__(self, *_) -> None:
        self.cleanup.close()

    def get_address(self, broker_id: int, is_secure: bool = False) -> str:
        return f"127.0.0.1:{self.base_port + 2 * broker_id + is_secure}"

    def make_credentials(self, mechanism: str = "SCRAM-SHA-512") -> dict:
        return {
            "security.protocol": "sasl_ssl",
            "ssl.ca.location": str(self.certificate_path),
            "sasl.mechanism": mechanism,
            "sasl.username": USER_NAME,
            "sasl.password": PASSWORD,
        }

    def start_java(self, log_name: str, arguments: list, **options) -> subprocess.Popen:
        """A later "-cp" or "-jar" in `arguments` replaces the brokers' class path."""
        with open(self.directory / f"{log_name}.txt", "w") as log:
            options = {"stdout": log, "stderr": log, "text": True, **options}
            process = subprocess.Popen([*JAVA_COMMAND, *arguments], **options)
        self.cleanup.enter_context(process)
        self.cleanup.callback(process.kill)
        return process

    def read_log(self, log_name: str) -> str:
        return (self.directory / f"{log_name}.txt").read_text()

    def create_certificate(self) -> None:
        command = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:prime256v1 -nodes"
        command += " -subj /CN=broker -addext subjectAltName=IP:127.0.0.1 -keyout - -out"
        key = subprocess.run(
            [*command.split(), self.certificate_path], check=True, capture_output=True
        ).stdout
        (self.directory / "broker.pem").write_bytes(key + self.certificate_path.read_bytes())

    def write_config(self, broker_id: int) -> Path:
        controller = self.get_address(0)
        listeners = f"PLAINTEXT://{self.get_address(broker_id)}"
        listeners += f",SASL_SSL://{self.get_address(broker_id, is_secure=True)}"
        scram_module = "org.apache.kafka.common.security.scram.ScramLoginModule required;"
        config = {
            "node.id": broker_id,
            "broker.rack": f"rack{broker_id}",
            "replica.selector.class": "org.apache.kafka.common.replica.RackAwareReplicaSelector",
            "process.roles": "broker,controller" if broker_id == 1 else "broker",
            "listeners": listeners + (f",CONTROLLER://{controller}" if broker_id == 1 else ""),
            "listener.security.protocol.map": "CONTROLLER:PLAINTEXT,PLAINTEXT:PLAINTEXT,"
            "SASL_SSL:SASL_SSL",
            "controller.listener.names": "CONTROLLER",
            "controller.quorum.voters": f"1@{controller}",
            "log.dirs": self.directory / "data" / str(broker_id),
            "log.cleaner.backoff.ms": 200,
            "log.cleaner.dedupe.buffer.size": 4 << 20,
            "log.initial.task.delay.ms": 0,
            "log.retention.check.interval.ms": 500,
            "broker.heartbeat.interval.ms": 250,
            "auto.leader.rebalance.enable": "false",
            "transaction.state.log.num.partitions": 1,
            "authorizer.class.name": "org.apache.kafka.metadata.authorizer.StandardAuthorizer",
            "super.users": "User:ANONYMOUS",
            "ssl.keystore.type": "PEM",
            "ssl.keystore.location": self.directory / "broker.pem",
            "sasl.enabled.mechanisms": "PLAIN,SCRAM-SHA-256,SCRAM-SHA-512",
            "listener.name.sasl_ssl.scram-sha-256.sasl.jaas.config": scram_module,
            "listener.name.sasl_ssl.scram-sha-512.sasl.jaas.config": scram_module,
            "listener.name.sasl_ssl.plain.sasl.jaas.config": "org.apache.kafka.common.security"
            f'.plain.PlainLoginModule required user_{USER_NAME}="{PASSWORD}";',
        }
        path = self.directory / f"broker{broker_id}.properties"
        path.write_text("".join(f"{name}={value}\n" for name, value in config.items()))
        return path

    def format_storage(self) -> None:
        arguments = ["kafka.tools.StorageTool", "format", "-t", self.cluster_id]
        for bits in (256, 512):
            arguments += ["--add-scram", f"SCRAM-SHA-{bits}=[name={USER_NAME},password={PASSWORD}]"]
        processes = [
            self.start_java(f"format{broker_id}", [*arguments, "-c", self.write_config(broker_id)])
            for broker_id in self.broker_ids
        ]
        for broker_id, process in zip(self.broker_ids, processes):
            assert process.wait(START_TIMEOUT_S) == 0, self.read_log(f"format{broker_id}")

    def start_brokers(self, broker_ids: Iterable[int]) -> None:
        """Skips the brokers that are running."""
        stopped_ids = [broker_id for broker_id in broker_ids if broker_id not in self.processes]
        for broker_id in stopped_ids:
            arguments = ["kafka.Kafka", self.write_config(broker_id)]
            self.processes[broker_id] = self.start_java(f"broker{broker_id}", arguments)

        def is_started(broker_id: int) -> bool:
            log = self.read_log(f"broker{broker_id}")
            assert self.processes[broker_id].poll() is None, log[-4000:]
            return "Kafka Server started" in log

        wait_until(lambda: all(map(is_started, stopped_ids)), "started brokers", START_TIMEOUT_S)

    def stop_broker(self, broker_id: int, signal_number: int = signal.SIGTERM) -> None:
        process = self.processes.pop(broker_id)
        process.send_signal(signal_number)
        process.wait(START_TIMEOUT_S)

    def send_command(self, name: str, **arguments) -> tuple[bool, Any]:
        """Returns whether a command of KafkaCommands.java succeeded, and its result or error."""
        print(json.dumps({"name": name, **arguments}), file=self.command_process.stdin, flush=True)
        outcome, _, result = self.command_process.stdout.readline().partition(" ")
        assert outcome, self.read_log("commands")[-4000:]
        return outcome == "ok", json.loads(result)

    def run_command(self, name: str, **arguments) -> Any:
        is_ok, result = self.send_command(name, **arguments)
        assert is_ok, f"{name}: {result}"
        return result

    def create_topic(
        self,
        topic: str,
        partition_count: int = 1,
        config: Optional[dict] = None,
        broker_ids: Optional[list[int]] = None,
    ) -> None:
        """Replicates it on `broker_ids`, which lead its partitions in turn."""
        ids = broker_ids or self.broker_ids
        assignment = [
            [ids[(partition + index) % len(ids)] for index in range(len(ids))]
            for partition in range(partition_count)
        ]
        self.run_command("create_topic", topic=topic, assignment=assignment, config=config or {})
        self.wait_for_partition(topic, partition_count - 1, in_sync_count=len(ids))

    def wait_for_partition(self, topic: str, partition: int = 0, **expected_fields) -> dict:
        def find_partition() -> Optional[dict]:
            is_ok, partitions = self.send_command("describe_partitions", topic=topic)
            fields = partitions[partition] if is_ok and partition < len(partitions) else {}
            return fields if expected_fields.items() <= fields.items() else None

        fields = wait_until(find_partition, f"partition {partition} with {expected_fields}")
        # A producer's metadata and sequence numbers may refer to an earlier state of the topic.
        self.run_command("close_producers")
        return fields

    def produce_records(
        self, topic: str, records: Iterable[dict], config: Optional[dict] = None
    ) -> list[int]:
        """A record has a "value" of JSON data or None, and optionally a "partition" and a "key".

        Returns the next offsets of the partitions that received a record."""
        encoded = [
            {**record, "value": None if record["value"] is None else json.dumps(record["value"])}
            for record in records
        ]
        arguments = {"topic": topic, "records": encoded, "config": config or {}}
        return list(self.run_command("produce_records", **arguments).values())

    def produce_messages(
        self, topic: str, partition: int, messages: Iterable, config: Optional[dict] = None
    ) -> None:
        records = [{"partition": partition, "value": message} for message in messages]
        self.produce_records(topic, records, config)
