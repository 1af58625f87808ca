"""`deploy` and its chart. With EPOCHGRAPH_IMAGE set to an OCI archive, the pods are containers."""

import base64
import json
import os
import re
import shutil
import ssl
import subprocess
from pathlib import Path
from typing import Iterator, Optional

import pytest

from harness.client import Client, wait_until
from harness.cluster import (
    BINARY,
    REPOSITORY,
    assert_no_crash_in_logs,
    reserve_port_range,
    run_command,
    wait_until_healthy,
)
from harness.events import upsert_node
from kubernetes.control_plane import ControlPlane, run_control_plane
from kubernetes.pod_runner import POD_ADDRESSES, PodRunner
from kubernetes.port_forward import forward_admin_service

ZONES = ["a", "b", "c"]
VERSION = run_command("--version").stdout.split()[1]
UNFORMATTED_WARNING = "this sequencer has no data and waits to copy the log"


class Release:
    """The release `graph` in a namespace of its own."""

    def __init__(self, plane: ControlPlane, runner: PodRunner, namespace: str, port: int):
        self.runner = runner
        self.namespace = namespace
        self.port = port
        self.environment = os.environ | {
            "HOME": str(runner.directory),
            "KUBECONFIG": str(plane.kubeconfig_path),
            "PATH": f"{runner.directory}/bin:{BINARY.parent}:{os.environ['PATH']}",
        }
        self.values = {
            "image": {"repository": "epochgraph"},
            "zones": ZONES,
            "basePort": port,
            "creation": {
                "partitions": 2,
                "certificateHosts": POD_ADDRESSES,
                "settings": {"worker_threads": 1, "shutdown_delay_ms": 0, "max_log_bytes": 1 << 30},
            },
        }

    def run_deploy(self, timeout_s: int = 120, **values: dict) -> subprocess.CompletedProcess:
        values_path = self.runner.directory / "values.yaml"
        values_path.write_text(json.dumps(self.values | values))
        command = [REPOSITORY / "packaging/kubernetes/deploy", self.namespace, "graph", values_path]
        environment = self.environment | {"TIMEOUT_SECONDS": str(timeout_s)}
        return subprocess.run(command, env=environment, capture_output=True, text=True)

    def assert_deploy_succeeds(self, **values: dict) -> None:
        result = self.run_deploy(**values)
        assert result.returncode == 0, result.stdout + result.stderr

    def assert_deploy_fails(self, message: str, timeout_s: int = 120, **values: dict) -> None:
        result = self.run_deploy(timeout_s, **values)
        assert result.returncode == 1 and message in result.stderr, result.stdout + result.stderr

    def run_kubectl(self, *arguments: str) -> str:
        command = ["kubectl", "--namespace", self.namespace, *arguments]
        return subprocess.check_output(command, env=self.environment, text=True)

    def read_secret(self, suffix: str) -> dict[str, str]:
        data = json.loads(self.run_kubectl("get", "secret", f"graph-{suffix}", "-o=json"))["data"]
        return {key: base64.b64decode(value).decode() for key, value in data.items()}

    def create_client(self) -> Client:
        files = self.read_secret("clients")
        context = ssl.create_default_context(cadata=files["ca.crt"])
        address = f"{self.runner.find_pod('graph-server-a-0').address}:{self.port}"
        return Client(address, token=files["admin.token"].strip(), tls_context=context)

    def empty_volumes(self, pod_names: list[str]) -> None:
        """Leaves the runner paused."""
        self.runner.is_paused = True
        self.run_kubectl("delete", "pods", "--wait=false", *pod_names)
        wait_until(lambda: not any(map(self.runner.find_pod, pod_names)), "exit of the pods")
        claims = [f"data-{name}" for name in pod_names]
        columns = ("--no-headers", "-o=custom-columns=:spec.volumeName")
        for volume in self.run_kubectl("get", "pvc", *claims, *columns).split():
            shutil.rmtree(self.runner.directory / "volumes" / volume)

    def assert_is_unformatted(self, pod_name: str) -> None:
        log_path = wait_until(lambda: self.runner.find_pod(pod_name), pod_name).log_path
        wait_until(lambda: UNFORMATTED_WARNING in log_path.read_text(), f"warning of {pod_name}")

    def assert_card_is_stored(self) -> None:
        client = self.create_client()
        wait_until_healthy(client)
        assert client.fetch_rows("MATCH (c:Card) RETURN c.id") == [["c"]]


@pytest.fixture(scope="module")
def plane(tmp_path_factory: pytest.TempPathFactory) -> Iterator[ControlPlane]:
    with run_control_plane(tmp_path_factory.mktemp("plane")) as instance:
        status = {"allocatable": {"cpu": "100", "memory": "1Ti", "pods": "100"}}
        for zone in ZONES:
            for name in (f"{zone}0", f"{zone}1"):
                labels = {"topology.kubernetes.io/zone": zone, "kubernetes.io/hostname": name}
                instance.create_object("nodes", name, labels, status=status)
        for index in range(30):
            # PodRunner has a directory for each volume's name.
            spec = {"capacity": {"storage": "1Ti"}, "accessModes": ["ReadWriteOnce"]}
            spec["hostPath"] = {"path": "/unused"}
            instance.create_object("persistentvolumes", f"volume{index}", {}, spec=spec)
        yield instance


@pytest.fixture(scope="module")
def bundle(tmp_path_factory: pytest.TempPathFactory) -> Optional[Path]:
    if not (archive := os.environ.get("EPOCHGRAPH_IMAGE")):
        return None
    directory = tmp_path_factory.mktemp("image")
    subprocess.run(["tar", "-xf", archive, "-C", directory], check=True)
    image = f"{directory}:{VERSION}"
    subprocess.run(["umoci", "unpack", "--image", image, directory / "bundle"], check=True)
    return directory / "bundle"


@pytest.fixture
def release(plane: ControlPlane, bundle: Optional[Path], tmp_path: Path) -> Iterator[Release]:
    namespace = tmp_path.name.replace("_", "-")
    labels = {"pod-security.kubernetes.io/enforce": "restricted"}
    plane.create_object("namespaces", namespace, labels)
    port, port_lock = reserve_port_range()
    with port_lock, PodRunner(plane, namespace, tmp_path, bundle) as runner:
        with forward_admin_service(
            tmp_path / "bin", lambda: (runner.find_pod("graph-server-a-0").address, port)
        ):
            yield Release(plane, runner, namespace, port)
    assert_no_crash_in_logs(tmp_path)


def store_card(release: Release) -> None:
    client = release.create_client()
    client.put_schema({"nodes": {"Card": {"id": "string"}}})
    client.append_events([upsert_node(("Card", "c"))])


def test_creation_resumes_and_an_upgrade_restarts_one_zone_at_a_time(release: Release) -> None:
    runner = release.runner
    runner.is_paused = True
    release.assert_deploy_fails("for the Jobs", timeout_s=0)
    pending_config = release.read_secret("pending")["cluster.toml"]
    runner.is_paused = False
    wait_until(lambda: runner.started_commands == 6 * ["init"], "first run of the Jobs")
    release.assert_deploy_succeeds()
    assert runner.started_commands == 12 * ["init"] + 9 * ["node"]
    assert release.read_secret("config")["cluster.toml"] == pending_config
    assert "pending" not in release.run_kubectl("get", "secrets")
    store_card(release)

    client = release.create_client()
    wait_until(lambda: client.get_status()["problems"] == [], "status without problems")
    names = {name for _, name in client.connection.sock.getpeercert()["subjectAltName"]}
    assert {f"graph.{release.namespace}.svc", "graph-admin"} <= names
    pods = json.loads(release.run_kubectl("get", "pods", "-o=json"))["items"]
    assert {pod["spec"]["containers"][0]["image"] for pod in pods} == {f"epochgraph:{VERSION}"}
    sequencers = [pod for pod in pods if "sequencer" in pod["metadata"]["name"]]
    assert len({pod["spec"]["nodeName"] for pod in sequencers}) == 6

    runner.started_commands.clear()
    runner.remaining_zone_lists.clear()
    release.assert_deploy_fails("differ from the nodes", sequencer={"countPerZone": 1})
    release.assert_deploy_succeeds()
    assert runner.started_commands == []
    # A member without a pod is a problem of the status that no pod's readiness shows.
    member = {"number": 99, "roles": ["storage"], "address": f"127.0.0.9:{release.port}"}
    client.send_request("PUT", "/v1/nodes/n99", member).get_success_body()
    wait_until(lambda: client.get_status()["problems"], "problem in the status")
    release.assert_deploy_fails("Problem: down: n99", timeout_s=5, podAnnotations={"restart": "1"})
    assert runner.remaining_zone_lists == []
    client.send_request("POST", "/v1/nodes/n99/drain").get_success_body()
    wait_until(lambda: client.send_request("DELETE", "/v1/nodes/n99").status == 200, "removal")
    release.assert_deploy_succeeds(podAnnotations={"restart": "1"})
    assert runner.started_commands == 9 * ["node"]
    assert len(runner.remaining_zone_lists) == 9
    for zones in runner.remaining_zone_lists:
        assert sorted(map(zones.count, ZONES))[1:] == [3, 3]
    release.assert_card_is_stored()


def test_member_without_its_disk_is_never_formatted(release: Release) -> None:
    release.values["sequencer"] = {"countPerZone": 1}
    release.assert_deploy_succeeds()
    store_card(release)
    release.empty_volumes(["graph-sequencer-a-0", "graph-server-a-0"])
    release.runner.is_paused = False
    release.assert_deploy_succeeds()
    release.assert_is_unformatted("graph-sequencer-a-0")
    release.assert_card_is_stored()

    # Formatted sequencers would now serve an empty graph.
    sequencer_names = [f"graph-sequencer-{zone}-0" for zone in ZONES]
    release.empty_volumes(sequencer_names + [f"graph-server-{zone}-0" for zone in ZONES])
    uninstall = ["helm", "uninstall", "graph", "--namespace", release.namespace]
    subprocess.run(uninstall, env=release.environment, check=True)
    wait_until(lambda: not release.run_kubectl("get", "pods", "-o=name"), "deletion of the pods")
    release.runner.is_paused = False
    release.assert_deploy_fails("waited TIMEOUT_SECONDS", timeout_s=0)
    for name in sequencer_names:
        release.assert_is_unformatted(name)
        probe = Client(f"{release.runner.find_pod(name).address}:{release.port + 3}")
        wait_until(lambda: probe.send_request("GET", "/livez").status == 200, f"live {name}")
        assert "recovering" in probe.send_request("GET", "/readyz").body["error"]["message"]

    release.run_kubectl("delete", "secret", "graph-config")
    release.assert_deploy_fails("restore that Secret")
    assert release.runner.started_commands.count("init") == 3


def render_layout(tmp_path: Path, **values: object) -> subprocess.CompletedProcess:
    values = {"image": {"repository": "epochgraph"}, "zones": ZONES, **values}
    (tmp_path / "values.yaml").write_text(json.dumps({**values, "renderCreation": True}))
    command = ["helm", "template", "graph", REPOSITORY / "packaging/kubernetes/chart"]
    command += ["--values", tmp_path / "values.yaml", "-s", "templates/creation-layout.yaml"]
    return subprocess.run(command, capture_output=True, text=True)


@pytest.mark.parametrize(
    "resources, settings, expected_counts",
    [
        ({}, {}, {"worker": "6", "compute": "8"}),
        ({"requests": {"cpu": "2500m"}}, {}, {"worker": "0", "compute": "4"}),
        ({"requests": {"cpu": 4.5}}, {}, {"worker": "3", "compute": "4"}),
        ({}, {"worker_threads": 0}, {"worker": "0", "compute": "8"}),
        ({"limits": {"cpu": 8}}, {}, {}),
    ],
)
def test_thread_counts_follow_the_cpu_request(
    tmp_path: Path, resources: dict, settings: dict, expected_counts: dict
) -> None:
    result = render_layout(
        tmp_path, server={"resources": resources}, creation={"settings": settings}
    )
    assert dict(re.findall(r"--set=(\w+)_threads=(\d+)", result.stdout)) == expected_counts
    assert int(re.search(r"shutdown_delay_ms=(\d+)", result.stdout)[1]) > 10_000


def test_too_many_sequencers_are_refused_with_the_value_to_change(tmp_path: Path) -> None:
    zones = list("abcde")
    assert "sequencer.countPerZone" in render_layout(tmp_path, zones=zones).stderr
    result = render_layout(tmp_path, zones=zones, sequencer={"countPerZone": 1})
    assert "--sequencers=5" in result.stdout
