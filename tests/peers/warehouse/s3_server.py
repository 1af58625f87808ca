"""SeaweedFS as an S3 server on loopback, and a proxy that injects faults before it."""

import http.client
import itertools
import json
import os
import subprocess
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Callable, Optional

import boto3
from botocore.config import Config
from botocore.exceptions import BotoCoreError, ClientError

from harness.client import CONNECTION_ERRORS, wait_until
from harness.cluster import REPOSITORY, reserve_port_range

SEAWEEDFS_PATH = REPOSITORY / "build/seaweedfs/bin/weed"
ACCESS_KEY_ID = "TESTACCESSKEYID"
SECRET_ACCESS_KEY = "test/secret+key"
os.environ["AWS_EC2_METADATA_DISABLED"] = "true"


class Bucket:
    def __init__(self, client, name: str):
        self.client = client
        self.name = name
        self.url = f"s3://{name}"

    def put_object(self, key: str, contents: bytes) -> None:
        self.client.put_object(Bucket=self.name, Key=key, Body=contents)

    def get_object(self, key: str) -> bytes:
        return self.client.get_object(Bucket=self.name, Key=key)["Body"].read()

    def list_keys(self, prefix: str = "") -> list[str]:
        pages = self.client.get_paginator("list_objects_v2").paginate(Bucket=self.name)
        keys = (entry["Key"] for page in pages for entry in page.get("Contents", []))
        return sorted(key for key in keys if key.startswith(prefix) and not key.endswith("/"))

    def upload_directory(self, directory: Path, prefix: str) -> None:
        for path in filter(Path.is_file, directory.rglob("*")):
            self.put_object(f"{prefix}/{path.relative_to(directory)}", path.read_bytes())

    def download_directory(self, prefix: str, directory: Path) -> None:
        for key in self.list_keys(f"{prefix}/"):
            path = directory / key.removeprefix(f"{prefix}/")
            path.parent.mkdir(parents=True, exist_ok=True)
            path.write_bytes(self.get_object(key))

    def delete_bucket(self) -> None:
        self.client.delete_bucket(Bucket=self.name)


class S3Server:
    def __init__(self, directory: Path):
        self.directory = directory
        self.bucket_numbers = itertools.count()

    def __enter__(self) -> "S3Server":
        self.port, self.port_lock = reserve_port_range()
        credentials = [{"accessKey": ACCESS_KEY_ID, "secretKey": SECRET_ACCESS_KEY}]
        identity = {"name": "test", "credentials": credentials, "actions": ["Admin"]}
        (self.directory / "s3.json").write_text(json.dumps({"identities": [identity]}))
        command = [SEAWEEDFS_PATH, "server", "-s3", "-s3.config=s3.json", "-dir=.", "-ip=127.0.0.1"]
        command += ["-master.telemetry=false", "-master.volumeSizeLimitMB=256", "-volume.max=100"]
        command += ["-volume.minFreeSpace=0", "-s3.port.iceberg=0", "-master.raftHashicorp"]
        for index, service in enumerate(["s3", "master", "volume", "filer"]):
            port = self.port + 2 * index
            command += [f"-{service}.port={port}", f"-{service}.port.grpc={port + 1}"]
        log_path = self.directory / "output.txt"
        with log_path.open("w") as log:
            self.process = subprocess.Popen(command, cwd=self.directory, stdout=log, stderr=log)
        self.url = f"http://127.0.0.1:{self.port}"
        self.client = boto3.client(
            "s3",
            endpoint_url=self.url,
            region_name="us-east-1",
            aws_access_key_id=ACCESS_KEY_ID,
            aws_secret_access_key=SECRET_ACCESS_KEY,
            config=Config(retries={"max_attempts": 0}, proxies={}),
        )

        def is_started() -> bool:
            assert self.process.poll() is None, log_path.read_text()[-4000:]
            try:
                self.create_bucket().put_object("probe", b"probe")
            except (BotoCoreError, ClientError):
                return False
            return True

        try:
            wait_until(is_started, "started S3 server", 120)
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_) -> None:
        self.process.kill()
        self.process.wait()
        self.port_lock.close()

    def get_variables(self, home_directory: Path) -> dict[str, str]:
        """They also override those of the user."""
        unset_names = ["AWS_ENDPOINT_URL_S3", "AWS_SESSION_TOKEN", "AWS_PROFILE"]
        return {
            **dict.fromkeys([*unset_names, "AWS_SHARED_CREDENTIALS_FILE"], ""),
            "HOME": str(home_directory),
            "AWS_ENDPOINT_URL": self.url,
            "AWS_ACCESS_KEY_ID": ACCESS_KEY_ID,
            "AWS_SECRET_ACCESS_KEY": SECRET_ACCESS_KEY,
        }

    def create_bucket(self) -> Bucket:
        name = f"bucket-{next(self.bucket_numbers)}"
        self.client.create_bucket(Bucket=name)
        return Bucket(self.client, name)


class FaultProxy(ThreadingHTTPServer):
    """Calls `select_fault(method, target)` for each request, which may block. Its result is None,
    an HTTP status to answer with, "NoSuchUpload" to answer with that error, or "drop" to forward
    the request and lose the response."""

    def __init__(self, server: S3Server, select_fault: Callable[[str, str], Optional[int | str]]):
        super().__init__(("127.0.0.1", 0), FaultHandler)
        self.target_port = server.port
        self.select_fault = select_fault
        self.environment = {
            **os.environ,
            "AWS_ENDPOINT_URL": f"http://127.0.0.1:{self.server_port}",
        }

    def __enter__(self) -> "FaultProxy":
        threading.Thread(target=self.serve_forever).start()
        return self

    def __exit__(self, *_) -> None:
        self.shutdown()
        self.server_close()


class FaultHandler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def handle_request(self) -> None:
        body = self.rfile.read(int(self.headers["Content-Length"]))
        fault = self.server.select_fault(self.command, self.path)
        connection = http.client.HTTPConnection("127.0.0.1", self.server.target_port, 60)
        try:
            if isinstance(fault, int):
                # AWS also quotes the request in some errors.
                message = f"<Error><Code>Injected</Code><Message>{self.headers}</Message></Error>"
                return self.send_reply(fault, [], message.encode())
            if fault == "NoSuchUpload":
                return self.send_reply(404, [], f"<Error><Code>{fault}</Code></Error>".encode())
            connection.request(self.command, self.path, body, dict(self.headers))
            response = connection.getresponse()
            reply_body = response.read()
            self.close_connection = fault == "drop"
            if not self.close_connection:
                self.send_reply(response.status, response.getheaders(), reply_body)
        except CONNECTION_ERRORS:
            self.close_connection = True
        finally:
            connection.close()

    def send_reply(self, status: int, headers: list[tuple[str, str]], body: bytes) -> None:
        self.send_response_only(status)
        for name, value in headers:
            if name.lower() not in ("content-length", "transfer-encoding"):
                self.send_header(name, value)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    do_GET = do_POST = do_PUT = do_DELETE = handle_request
