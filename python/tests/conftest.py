"""The tests of a module share one cluster. Each has its own symbol and session id."""

import itertools
from collections.abc import Iterator

import kestrel
import pytest
from cluster import TIMEOUT_SECONDS, Cluster, start_cluster

_test_numbers = itertools.count(1)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    with start_cluster(tmp_path_factory.mktemp("cluster")) as cluster:
        yield cluster


@pytest.fixture
def session_id() -> int:
    return 100 + next(_test_numbers)


@pytest.fixture
def symbol(session_id: int) -> str:
    return f"S{session_id}"


@pytest.fixture
def client(cluster: Cluster) -> Iterator[kestrel.Client]:
    with kestrel.connect(cluster.directory, 0, request_timeout=TIMEOUT_SECONDS) as client:
        yield client


@pytest.fixture
def session(client: kestrel.Client, session_id: int) -> kestrel.Session:
    return client.open_session(session_id)


@pytest.fixture
def rival(cluster: Cluster, session_id: int) -> Iterator[kestrel.Session]:
    """A session of another firm."""
    with kestrel.connect(cluster.directory, 1, request_timeout=TIMEOUT_SECONDS) as client:
        yield client.open_session(session_id)
