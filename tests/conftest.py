"""Fixtures shared by all Python tests."""

import contextlib
import itertools
from typing import Optional

import pytest

pytest.register_assert_rewrite("harness")

from harness.cluster import Cluster  # noqa: E402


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
