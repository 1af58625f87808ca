"""The Debian package and the release archive, unpacked outside the checkout."""

import re
import subprocess

import pytest

from harness import cluster as cluster_module
from harness.cluster import BINARY, REPOSITORY

pytestmark = pytest.mark.skipif(
    BINARY != REPOSITORY / "build/release/epochgraph", reason="packages hold the release build"
)


def capture_output(*arguments) -> str:
    return subprocess.run(arguments, check=True, stdout=subprocess.PIPE, text=True).stdout


@pytest.fixture(scope="module")
def package_directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("packages")
    capture_output(REPOSITORY / "scripts/package", directory)
    return directory


@pytest.fixture
def check_binary(monkeypatch, start_cluster):
    def run_cluster(binary_path) -> None:
        monkeypatch.setattr(cluster_module, "BINARY", binary_path)
        client = start_cluster(partitions=2, storage_nodes=3).create_client()
        assert client.fetch_rows("MATCH (n) RETURN count(n)") == [[0]]

    return run_cluster


def test_archive_needs_only_the_c_and_cpp_runtimes(package_directory, tmp_path, check_binary):
    (archive,) = package_directory.glob("*.tar.gz")
    capture_output("tar", "-xzf", archive, "-C", tmp_path, "--strip-components=1")
    libraries = re.findall(
        r"(\S+)\.so\S* => (\S+)", capture_output("ldd", tmp_path / "bin/epochgraph")
    )
    system_names = {name for name, path in libraries if not path.startswith(str(tmp_path))}
    assert "libc" in system_names
    assert system_names <= {"libc", "libm", "libresolv", "libgcc_s", "libstdc++"}
    check_binary(tmp_path / "bin/epochgraph")


def test_debian_package_has_its_dependencies_and_unit(package_directory, tmp_path, check_binary):
    (package,) = package_directory.glob("*.deb")
    assert "libssl3" in capture_output("dpkg-deb", "--field", package, "Depends")
    capture_output("dpkg-deb", "--extract", package, tmp_path)
    assert (tmp_path / "usr/lib/systemd/system/epochgraph@.service").is_file()
    assert (tmp_path / "usr/share/doc/epochgraph/examples/quickstart/schema.json").is_file()
    check_binary(tmp_path / "usr/bin/epochgraph")
