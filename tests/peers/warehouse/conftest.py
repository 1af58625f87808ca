"""The packages of requirements.txt, and the S3 server. scripts/test-peers installs both."""

import shutil
import site
import sysconfig
from typing import Iterator

import pytest

from harness.cluster import REPOSITORY

site.addsitedir(sysconfig.get_path("purelib", "venv", {"base": REPOSITORY / "build/warehouse"}))

from peers.warehouse.s3_server import SEAWEEDFS_PATH, Bucket, S3Server  # noqa: E402


@pytest.fixture(scope="module")
def s3_server(tmp_path_factory) -> Iterator[S3Server]:
    if not SEAWEEDFS_PATH.exists() and not shutil.which("micromamba"):
        pytest.skip("SeaweedFS needs micromamba")
    with S3Server(tmp_path_factory.mktemp("s3")) as server:
        yield server


@pytest.fixture
def bucket(s3_server: S3Server, tmp_path, monkeypatch: pytest.MonkeyPatch) -> Iterator[Bucket]:
    """An empty bucket, with the variables that give commands access to it."""
    for name, value in s3_server.get_variables(tmp_path).items():
        monkeypatch.setenv(name, value)
    bucket = s3_server.create_bucket()
    yield bucket
    bucket.delete_bucket()
