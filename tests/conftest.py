"""Fixtures shared by all Python tests."""

import contextlib
import itertools
import shutil
from pathlib import Path
from typing import Optional

import pytest

pytest.register_assert_rewrite("harness")

from harness.cluster import Cluster  # noqa: E402

HAS_FAILED = pytest.StashKey[bool]()
TEMPORARY_DIRECTORY = pytest.StashKey[Path]()


def pytest_collection_modifyitems(items: list[pytest.Item]) -> None:
    """Starts the recorded histories first, since they take longest."""
    items.sort(key=lambda item: not item.nodeid.startswith("tests/history/"))


@pytest.fixture
def tmp_path(tmp_path: Path, request: pytest.FixtureRequest) -> Path:
    """Like pytest's, but deleted unless the test fails."""
    request.node.stash[TEMPORARY_DIRECTORY] = tmp_path
    return tmp_path


@pytest.hookimpl(hookwrapper=True, tryfirst=True)
def pytest_runtest_makereport(item: pytest.Item):
    report = (yield).get_result()
    item.stash[HAS_FAILED] = report.failed or item.stash.get(HAS_FAILED, False)
    if report.when == "teardown" and not item.stash[HAS_FAILED]:
        if directory := item.stash.get(TEMPORARY_DIRECTORY, None):
            shutil.rmtree(directory, ignore_errors=True)


@contextlib.contextmanager
def open_cluster_factory(parent_directory):
    counter = itertools.count()
    with contextlib.ExitStack() as stack:

        def start(settings: Optional[dict] = None, **options) -> Cluster:
            # By default a local cluster's many servers would have no workers.
            settings = {"worker_threads": 2, **(settings or {})}
            directory = parent_directory / f"cluster{next(counter)}"
            return stack.enter_context(Cluster(directory, settings, **options))

        yield start


@pytest.fixture
def start_cluster(tmp_path):
    """A function that starts a Cluster, which is stopped after the test."""
    with open_cluster_factory(tmp_path) as factory:
        yield factory


@pytest.fixture(scope="module")
def start_module_cluster(tmp_path_factory):
    """Like start_cluster, for a cluster that the tests of one file share."""
    with open_cluster_factory(tmp_path_factory.mktemp("module")) as factory:
        yield factory
