"""Replicas whose host names resolve slowly."""

import json
import subprocess
from pathlib import Path

from cluster import REPLICA_COUNT, Cluster

_SLOW_RESOLVER = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <netdb.h>
#include <unistd.h>

int getaddrinfo(const char *name, const char *service, const struct addrinfo *hints, struct addrinfo **result) {
    __typeof__(getaddrinfo) *look_up = dlsym(RTLD_NEXT, "getaddrinfo");
    sleep(2);
    return look_up(name, service, hints, result);
}
"""


def test_status_does_not_count_a_slow_lookup_against_its_timeout(cluster: Cluster, tmp_path: Path) -> None:
    library_path = tmp_path / "slow_resolver.so"
    compiler = ["cc", "-shared", "-fPIC", "-xc", "-", "-o", str(library_path), "-ldl"]
    subprocess.run(compiler, input=_SLOW_RESOLVER, text=True, check=True)
    text = (cluster.directory / "cluster.toml").read_text()
    (tmp_path / "cluster.toml").write_text(text.replace("127.0.0.1", "localhost"))
    remote = Cluster(tmp_path)
    remote.environment["LD_PRELOAD"] = str(library_path)

    status = json.loads(remote.run_command("status", "--json", "--all", "--wait", 20))

    assert status["active_count"] == REPLICA_COUNT
