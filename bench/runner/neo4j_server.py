"""Starts Neo4j Community Edition for scripts/bench-peers, from the jars that the tests use."""

import contextlib
import json
import signal
import urllib.request
from typing import Iterator

from .cluster import create_directory, run_command
from .peer_servers import PEER_DIRECTORY, Server, read_statements, run_server
from .system import REPOSITORY_ROOT, BenchmarkError, find_free_ports, get_memory_bytes, pin_command

JAR_DIRECTORY = REPOSITORY_ROOT / "build" / "neo4j"
# Neo4j needs these packages for direct access to its page cache and its files.
JAVA_OPTIONS = [
    "-XX:+UseG1GC",
    *(
        f"--add-opens=java.base/{name}=ALL-UNNAMED"
        for name in ("java.nio", "java.io", "sun.nio.ch")
    ),
]
SETTINGS = {
    "dbms.usage_report.enabled": "false",
    "client.allow_telemetry": "false",
    "server.bolt.telemetry.enabled": "false",
    "dbms.security.auth_enabled": "false",
    "server.default_listen_address": "127.0.0.1",
    "server.bolt.enabled": "true",
    "server.http.enabled": "true",
    "db.tx_log.rotation.retention_policy": "false",
}


def run_cypher(http_port: int, statement: str) -> list:
    """Returns the statement's rows."""
    request = urllib.request.Request(
        f"http://127.0.0.1:{http_port}/db/neo4j/tx/commit",
        json.dumps({"statements": [{"statement": statement}]}).encode(),
        {"Content-Type": "application/json"},
    )
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request) as response:
        reply = json.load(response)
    if reply["errors"]:
        raise BenchmarkError(f"{statement} failed: {reply['errors']}")
    return [entry["row"] for entry in reply["results"][0]["data"]]


@contextlib.contextmanager
def start_neo4j(cpu_list: str) -> Iterator[Server]:
    command = ["scripts/install-maven-packages", "tests/peers/neo4j/pom.xml", JAR_DIRECTORY]
    run_command(command, cwd=REPOSITORY_ROOT)
    bolt_port = find_free_ports(2)
    http_port = bolt_port + 1
    memory_size = f"{min(8192, get_memory_bytes() // 2**22)}m"
    statement_paths = [PEER_DIRECTORY / f"{name}_payments.cypher" for name in ("falkordb", "neo4j")]
    settings = SETTINGS | {
        "server.bolt.listen_address": f"127.0.0.1:{bolt_port}",
        "server.http.listen_address": f"127.0.0.1:{http_port}",
        "server.memory.pagecache.size": memory_size,
    }

    def prepare_database(name: str) -> None:
        for statement in read_statements(statement_paths[-1])[name].split(";")[:-1]:
            run_cypher(http_port, statement)

    def fetch_version() -> str:
        return run_cypher(http_port, "CALL dbms.components() YIELD versions")[0][0][0]

    with create_directory() as directory:
        (directory / "neo4j.conf").write_text(
            "".join(f"{name}={value}\n" for name, value in settings.items())
        )
        command = ["java", *JAVA_OPTIONS, f"-Xms{memory_size}", f"-Xmx{memory_size}"]
        command += ["-cp", JAR_DIRECTORY / "*", "org.neo4j.server.CommunityEntryPoint"]
        command += [f"--home-dir={directory}", f"--config-dir={directory}"]
        with run_server(pin_command(command, cpu_list), directory, signal.SIGKILL, fetch_version):
            arguments = [
                "--url",
                f"neo4j://127.0.0.1:{bolt_port}",
                "--statements",
                *statement_paths,
            ]
            yield Server("neo4j", fetch_version(), directory, arguments, prepare_database)
