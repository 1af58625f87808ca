"""An argument that names a file or a directory never takes a URL for a local path."""

import subprocess
from pathlib import Path

import pytest

from harness.cluster import BINARY

S3_COMMANDS = [
    "backup --to {}",
    "backup verify {}",
    "backup verify --from {}",
    "backup recover data --to {}",
    "restore --from {}",
    "backup prepare --to {}",
    "import --nodes A={}",
    "import --edges E:A:A={}",
    "import --from {}",
    "export --to {}",
]
LOCAL_COMMANDS = [
    "backup recover {} --to output",
    "ingest --stream s {}",
    "schema {}",
    "query --file {}",
    "source put s {}",
    "status --token-file {}",
    "cluster stop --dir {}",
    "init --config cluster.toml --id n1 --data-dir {}",
]


@pytest.fixture(scope="module")
def gateway_url(start_module_cluster) -> str:
    return start_module_cluster(partitions=1, replicas=1, sequencers=1, gateways=1).get_url()


@pytest.fixture
def run_in_directory(gateway_url: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch):
    monkeypatch.setenv("EPOCHGRAPH_URL", gateway_url)
    monkeypatch.setenv("AWS_ENDPOINT_URL_S3", gateway_url)
    monkeypatch.setenv("AWS_ACCESS_KEY_ID", "unused")
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "unused")
    return lambda command: subprocess.run(
        [BINARY, *command.split()], cwd=tmp_path, capture_output=True, text=True, timeout=120
    )


@pytest.mark.parametrize(
    "location, commands, cause",
    [
        ("s3://bucket/monday", LOCAL_COMMANDS, "URL scheme"),
        ("s3:/bucket/monday", S3_COMMANDS, "URL scheme"),
        ("s3://key:secret/secret@bucket/monday", S3_COMMANDS, "without credentials"),
        ("s3://bucket/monday?X-Amz-Signature=secret", S3_COMMANDS, "without credentials"),
        ("dbfs:/mnt/monday", S3_COMMANDS + LOCAL_COMMANDS, "URL scheme"),
        ("HTTPS://user:secret@127.0.0.1/a", S3_COMMANDS + LOCAL_COMMANDS, "URL scheme"),
    ],
)
def test_url_is_refused_and_creates_no_file(
    run_in_directory, tmp_path: Path, location: str, commands: list[str], cause: str
) -> None:
    for command in commands:
        result = run_in_directory(command.format(location))
        assert result.returncode == 2 and cause in result.stderr, command
        assert "secret" not in result.stderr
    assert list(tmp_path.iterdir()) == []


@pytest.mark.parametrize("path", ["./s3:/monday", "backup-09:30/a", "monday:"])
def test_local_path_may_have_a_colon(run_in_directory, tmp_path: Path, path: str) -> None:
    assert run_in_directory(f"backup --to {path}").returncode == 0
    assert (tmp_path / path / "manifest").exists()
