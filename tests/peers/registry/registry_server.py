"""An Apicurio schema registry on loopback, from the archive of pom.xml in build/registry."""

import json
import tarfile

from harness.client import Client, wait_until
from harness.cluster import REPOSITORY
from peers.kafka.brokers import START_TIMEOUT_S, KafkaCluster

API_PATH = "/apis/ccompat/v6"


class RegistryServer:
    """It ends with `kafka`. Its schemas are in a database file, so they survive a restart."""

    def __init__(self, kafka: KafkaCluster):
        self.kafka = kafka
        # The brokers use the first port of their range, and two ports for each broker id.
        self.port = kafka.base_port + 1
        self.url = f"http://127.0.0.1:{self.port}{API_PATH}"
        self.directory = kafka.directory / "data" / "registry"
        with tarfile.open(next((REPOSITORY / "build/registry").glob("*.tar.gz"))) as archive:
            archive.extractall(self.directory)
        self.start_process()

    def start_process(self) -> None:
        database_url = f"jdbc:h2:file:{self.directory}/schemas;WRITE_DELAY=0"
        options = ["-Dquarkus.http.host=127.0.0.1", f"-Dquarkus.http.port={self.port}"]
        options += [f"-Dquarkus.datasource.jdbc.url={database_url}"]
        jar_path = next(self.directory.glob("*.jar"))
        self.process = self.kafka.start_java("registry", [*options, "-jar", jar_path])
        self.client = Client(f"127.0.0.1:{self.port}")

        def is_started() -> bool:
            assert self.process.poll() is None, self.kafka.read_log("registry")[-4000:]
            return self.client.send_request("GET", f"{API_PATH}/subjects").status == 200

        wait_until(is_started, "started registry", START_TIMEOUT_S)

    def kill_process(self) -> None:
        self.process.kill()
        self.process.wait()

    def register_avro_schema(self, subject: str, schema: dict) -> int:
        """Returns the schema's id."""
        path = f"{API_PATH}/subjects/{subject}/versions"
        headers = {"Content-Type": "application/json"}
        reply = self.client.send_request("POST", path, {"schema": json.dumps(schema)}, headers)
        return reply.get_success_body()["id"]
