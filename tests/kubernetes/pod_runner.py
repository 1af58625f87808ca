"""Replaces the kubelets: runs the scheduled pods of one namespace, and reports their status.

Each pod has a loopback address. With an image, it is a runc container whose /etc/hosts replaces
DNS, and each new pod has a new address. Otherwise it is a process, with addresses for host names.
"""

import base64
import itertools
import json
import os
import re
import subprocess
import threading
from dataclasses import dataclass
from pathlib import Path
from typing import Optional

from harness.client import CONNECTION_ERRORS, Client
from harness.cluster import BINARY
from kubernetes.control_plane import ControlPlane

POD_ADDRESSES = [f"127.0.0.{number}" for number in range(10, 100)]
HOST_PATTERN = re.compile(r"[\w-]+\.[\w.-]+\.svc\.cluster\.local")


@dataclass
class RunningPod:
    name: str
    zone: str
    address: str
    process: subprocess.Popen
    log_path: Path
    status: Optional[dict] = None
    has_been_ready: bool = False
    is_stopping: bool = False


class PodRunner:
    def __init__(
        self, plane: ControlPlane, namespace: str, directory: Path, bundle: Optional[Path]
    ):
        """`bundle` is the unpacked image, if the pods are containers."""
        self.client = plane.create_client()
        self.namespace_path = f"/api/v1/namespaces/{namespace}"
        self.directory = directory
        self.bundle = bundle
        self.free_addresses = iter(POD_ADDRESSES)
        self.addresses: dict[str, str] = {}  # By host name.
        self.pods: dict[str, RunningPod] = {}  # By uid.
        self.started_commands: list[str] = []
        # After each stop of a pod, the zones of the running pods that have been ready.
        self.remaining_zone_lists: list[list[str]] = []
        self.is_paused = False
        self.lock = threading.Lock()  # Held during each round.
        self.stop_event = threading.Event()
        self.thread = threading.Thread(target=self.run_rounds)

    def __enter__(self) -> "PodRunner":
        self.thread.start()
        return self

    def __exit__(self, *_: object) -> None:
        self.stop_event.set()
        self.thread.join()
        for uid, pod in self.pods.items():
            if self.bundle:
                subprocess.run([*self.get_runc_command(), "delete", "--force", uid])
            pod.process.kill()
            pod.process.wait()

    def find_pod(self, name: str) -> Optional[RunningPod]:
        with self.lock:
            return next((pod for pod in self.pods.values() if pod.name == name), None)

    def get_runc_command(self) -> list:
        return ["runc", "--root", self.directory / "runc"]

    def fetch_object(self, path: str) -> Optional[dict]:
        reply = self.client.send_request("GET", f"{self.namespace_path}/{path}")
        return None if reply.status == 404 else reply.get_success_body()

    def run_rounds(self) -> None:
        while not self.stop_event.wait(0.1):
            with self.lock:
                for manifest in self.fetch_object("pods")["items"]:
                    if manifest["spec"].get("nodeName"):
                        self.reconcile_pod(manifest)

    def reconcile_pod(self, manifest: dict) -> None:
        uid = manifest["metadata"]["uid"]
        path = f"{self.namespace_path}/pods/{manifest['metadata']['name']}"
        pod = self.pods.get(uid)
        if "deletionTimestamp" in manifest["metadata"]:
            if pod and not pod.is_stopping:
                pod.is_stopping = True
                remaining_pods = [other for other in self.pods.values() if not other.is_stopping]
                zones = [other.zone for other in remaining_pods if other.has_been_ready]
                self.remaining_zone_lists.append(zones)
                pod.process.terminate()
            if not pod or pod.process.poll() is not None:
                options = {"gracePeriodSeconds": 0, "preconditions": {"uid": uid}}
                self.client.send_request("DELETE", path, options)
                self.pods.pop(uid, None)
        elif pod and (status := self.probe_pod(pod, manifest)) != pod.status:
            patch = {"metadata": {"uid": uid}, "status": status}
            headers = {"Content-Type": "application/merge-patch+json"}
            if self.client.send_request("PATCH", f"{path}/status", patch, headers).status == 200:
                pod.status = status
        elif not pod and not self.is_paused:
            self.start_pod(manifest)

    def probe_pod(self, pod: RunningPod, manifest: dict) -> dict:
        (container,) = manifest["spec"]["containers"]

        def has_succeeded(probe_name: str) -> bool:
            request = container[probe_name]["httpGet"]
            ports = {port["name"]: port["containerPort"] for port in container["ports"]}
            client = Client(f"{pod.address}:{ports[request['port']]}")
            try:
                return client.send_request("GET", request["path"]).status == 200
            except CONNECTION_ERRORS:
                return False

        phase, is_ready = "Running", False
        if manifest["spec"]["restartPolicy"] == "Always":
            is_ready = all(map(has_succeeded, ("startupProbe", "livenessProbe", "readinessProbe")))
            pod.has_been_ready |= is_ready
        elif pod.process.poll() is not None:
            phase = "Failed" if pod.process.returncode else "Succeeded"
        return {"phase": phase, "conditions": [{"type": "Ready", "status": str(is_ready)}]}

    def assign_address(self, host: str) -> str:
        if host not in self.addresses:
            self.addresses[host] = next(self.free_addresses)
        return self.addresses[host]

    def replace_hosts(self, text: str) -> str:
        if self.bundle:
            return text
        return HOST_PATTERN.sub(lambda match: self.assign_address(match[0]), text)

    def prepare_volume(self, volume: dict, directory: Path, address: str) -> Optional[Path]:
        """Returns None if the volume's Secret is missing."""
        if claim := volume.get("persistentVolumeClaim"):
            claim = self.fetch_object(f"persistentvolumeclaims/{claim['claimName']}")
            path = self.directory / "volumes" / claim["spec"]["volumeName"]
            path.mkdir(0o770, parents=True, exist_ok=True)
            path.chmod(0o2770)
            return path
        if not (secret := self.fetch_object(f"secrets/{volume['secret']['secretName']}")):
            return None
        path = directory / volume["name"]
        path.mkdir(parents=True, exist_ok=True)
        default_items = [{"key": key, "path": key} for key in secret["data"]]
        for item in volume["secret"].get("items", default_items):
            text = self.replace_hosts(base64.b64decode(secret["data"][item["key"]]).decode())
            # The pods share the network namespace.
            (path / item["path"]).write_text(text.replace('"0.0.0.0"', f'"{address}"'))
            (path / item["path"]).chmod(volume["secret"]["defaultMode"])
        return path

    def start_pod(self, manifest: dict) -> None:
        metadata, spec = manifest["metadata"], manifest["spec"]
        (container,) = spec["containers"]
        arguments = container["args"]
        for variable in container.get("env", []):
            field = variable["valueFrom"]["fieldRef"]["fieldPath"].removeprefix("metadata.")
            arguments = [
                text.replace(f"$({variable['name']})", metadata[field]) for text in arguments
            ]
        address = ""
        if "subdomain" in spec:
            host = (
                f"{spec['hostname']}.{spec['subdomain']}.{metadata['namespace']}.svc.cluster.local"
            )
            assert self.fetch_object(f"services/{spec['subdomain']}")["spec"]["clusterIP"] == "None"
            if self.bundle:
                self.addresses.pop(host, None)
            address = self.assign_address(host)

        directory = self.directory / "pods" / f"{metadata['name']}-{metadata['uid']}"
        volumes = {
            each["name"]: self.prepare_volume(each, directory, address) for each in spec["volumes"]
        }
        if None in volumes.values():
            return
        mounts = {mount["mountPath"]: volumes[mount["name"]] for mount in container["volumeMounts"]}
        if self.bundle:
            self.write_bundle(directory, spec, arguments, mounts)
            command = [*self.get_runc_command(), "run", "--bundle", directory, metadata["uid"]]
        else:
            command = [BINARY]
            for argument in arguments:
                for mount_path, path in mounts.items():
                    argument = argument.replace(f"={mount_path}/", f"={path}/")
                command.append(self.replace_hosts(argument))
        log_path = directory / "container.log"
        with open(log_path, "w") as log:
            process = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log)
        zone = spec["nodeSelector"]["topology.kubernetes.io/zone"]
        self.pods[metadata["uid"]] = RunningPod(metadata["name"], zone, address, process, log_path)
        self.started_commands.append(arguments[0])

    def write_bundle(self, directory: Path, spec: dict, arguments: list, mounts: dict) -> None:
        """Applies the pod's security context to the image's configuration."""
        hosts_path = self.directory / "hosts"
        hosts_path.write_text("".join(f"{ip} {host}\n" for host, ip in self.addresses.items()))
        for path in mounts.values():
            for each in itertools.chain([path], path.iterdir()):
                os.chown(each, -1, spec["securityContext"]["fsGroup"])
        config = json.loads((self.bundle / "config.json").read_text())
        process = config["process"]
        assert process["user"]["uid"] == spec["securityContext"]["runAsUser"]
        process |= {"args": process["args"] + arguments, "terminal": False, "capabilities": {}}
        config["root"] = {"path": str(self.bundle / "rootfs"), "readonly": True}
        namespaces = config["linux"]["namespaces"]
        namespaces[:] = [each for each in namespaces if each["type"] != "network"]
        for destination, path in {**mounts, "/etc/hosts": hosts_path}.items():
            mount = {"destination": destination, "source": str(path), "options": ["bind"]}
            config["mounts"].append(mount)
        (directory / "config.json").write_text(json.dumps(config))
