"""Kubernetes on loopback: etcd, the API server, the controllers and the scheduler. No kubelet."""

import contextlib
import json
import secrets
import ssl
import subprocess
from pathlib import Path
from typing import Any, Iterator

from harness.client import Client, wait_until
from harness.cluster import reserve_port_range

CONTROLLERS = (
    "statefulset,job,garbagecollector,serviceaccount,disruption,"
    "persistentvolume-binder,pvc-protection"
)


class ControlPlane:
    def __init__(self, directory: Path, port: int):
        self.address = f"127.0.0.1:{port}"
        self.token = secrets.token_hex()
        self.certificate_path = directory / "apiserver.crt"
        self.kubeconfig_path = directory / "kubeconfig"
        cluster = {
            "server": f"https://{self.address}",
            "certificate-authority": str(self.certificate_path),
        }
        kubeconfig = {
            "apiVersion": "v1",
            "kind": "Config",
            "clusters": [{"name": "test", "cluster": cluster}],
            "users": [{"name": "test", "user": {"token": self.token}}],
            "contexts": [{"name": "test", "context": {"cluster": "test", "user": "test"}}],
            "current-context": "test",
        }
        self.kubeconfig_path.touch(0o600)
        self.kubeconfig_path.write_text(json.dumps(kubeconfig))

    def create_client(self) -> Client:
        context = ssl.create_default_context(cafile=self.certificate_path)
        client = Client(self.address, token=self.token, tls_context=context)
        client.default_headers["Content-Type"] = "application/json"
        return client

    def create_object(self, collection: str, name: str, labels: dict, **fields: Any) -> None:
        body = {"metadata": {"name": name, "labels": labels}, **fields}
        self.create_client().send_request("POST", f"/api/v1/{collection}", body).get_success_body()


@contextlib.contextmanager
def run_control_plane(directory: Path) -> Iterator[ControlPlane]:
    with contextlib.ExitStack() as stack:

        def start_program(*arguments: str) -> None:
            log = stack.enter_context(open(directory / f"{arguments[0]}.log", "w"))
            process = stack.enter_context(subprocess.Popen(arguments, stdout=log, stderr=log))
            stack.callback(process.kill)

        port, port_lock = reserve_port_range()
        stack.enter_context(port_lock)
        plane = ControlPlane(directory, port)
        etcd_url = f"http://127.0.0.1:{port + 1}"
        key_path = directory / "service-accounts.key"
        subprocess.run(["openssl", "genrsa", "-out", key_path], check=True)
        (directory / "tokens.csv").write_text(f"{plane.token},test,test,system:masters\n")
        start_program(
            "etcd",
            f"--data-dir={directory / 'etcd'}",
            f"--listen-client-urls={etcd_url}",
            f"--advertise-client-urls={etcd_url}",
            f"--listen-peer-urls=http://127.0.0.1:{port + 2}",
            "--unsafe-no-fsync",
        )
        start_program(
            "kube-apiserver",
            f"--etcd-servers={etcd_url}",
            f"--cert-dir={directory}",
            f"--secure-port={port}",
            "--bind-address=127.0.0.1",
            "--advertise-address=127.0.0.1",
            "--endpoint-reconciler-type=none",
            "--service-cluster-ip-range=192.0.2.0/24",
            f"--token-auth-file={directory / 'tokens.csv'}",
            f"--service-account-key-file={key_path}",
            f"--service-account-signing-key-file={key_path}",
            "--service-account-issuer=test",
            # No kubelet would remove the taint of a new node.
            "--disable-admission-plugins=TaintNodesByCondition",
        )
        wait_until(
            lambda: plane.create_client().send_request("GET", "/readyz").status == 200,
            "ready API server",
            timeout_s=180,
        )
        flags = (f"--kubeconfig={plane.kubeconfig_path}", "--secure-port=0", "--leader-elect=false")
        start_program(
            "kube-controller-manager",
            *flags,
            f"--controllers={CONTROLLERS}",
            "--pvclaimbinder-sync-period=1s",
            f"--flex-volume-plugin-dir={directory / 'plugins'}",
        )
        start_program("kube-scheduler", *flags)
        yield plane
