"""A development cluster of real replica processes on loopback."""

import os
import random
import signal
import socket
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

REPLICA_COUNT = 7
CLIENT_COUNT = 16
TIMEOUT_SECONDS = 60
# As in the Rust tests, a process reserves a block of TCP ports by binding the first of them for UDP.
_PORT_BLOCKS = range(10_000, 20_000, 8)


def get_binary() -> str:
    default = Path(__file__).parents[2] / "target" / "debug" / "kestrel"
    return os.environ.get("KESTREL_BINARY", str(default))


def wait_until(condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not condition():
        assert time.monotonic() < deadline, f"the condition is false after {TIMEOUT_SECONDS} s"
        time.sleep(0.02)


def reserve_ports(resources: ExitStack) -> int:
    """Return the first of eight free ports, which stay reserved until `resources` closes."""
    for base_port in random.sample(_PORT_BLOCKS, 100):
        reservation = resources.enter_context(socket.socket(type=socket.SOCK_DGRAM))
        try:
            reservation.bind(("127.0.0.1", base_port))
            for port in range(base_port, base_port + _PORT_BLOCKS.step):
                with socket.socket() as probe:
                    probe.bind(("127.0.0.1", port))
        except OSError:
            continue
        return base_port
    raise OSError(f"found no free block of ports in {_PORT_BLOCKS}")


class Cluster:
    def __init__(self, directory: Path) -> None:
        self.directory = directory
        # The temporary directory is tmpfs on some machines.
        self.environment = {**os.environ, "KESTREL_DIR": str(directory), "KESTREL_ALLOW_VOLATILE_DATA": "1"}
        self.replicas: dict[int, subprocess.Popen[bytes]] = {}

    def run_command(self, *arguments: str | int | Path) -> str:
        """Run `kestrel` on this cluster, and return its standard output."""
        command = [get_binary(), *map(str, arguments)]
        result = subprocess.run(command, env=self.environment, capture_output=True, text=True, timeout=TIMEOUT_SECONDS)
        assert result.returncode == 0, f"{command} exited with {result.returncode}: {result.stderr}"
        return result.stdout

    def start_replica(self, replica_id: int) -> None:
        with (self.directory / f"replica-{replica_id}.log").open("ab") as log:
            command = [get_binary(), "replica", "--id", str(replica_id)]
            self.replicas[replica_id] = subprocess.Popen(command, env=self.environment, stdout=log, stderr=log)

    def kill_replica(self, replica_id: int) -> None:
        replica = self.replicas.pop(replica_id)
        replica.kill()
        replica.wait()

    def kill_replicas(self) -> None:
        for replica_id in list(self.replicas):
            self.kill_replica(replica_id)

    @contextmanager
    def pause_replicas(self, replica_count: int = REPLICA_COUNT) -> Iterator[None]:
        paused = list(self.replicas.values())[-replica_count:]
        for replica in paused:
            replica.send_signal(signal.SIGSTOP)
            os.waitpid(replica.pid, os.WUNTRACED)
        try:
            yield
        finally:
            for replica in paused:
                replica.send_signal(signal.SIGCONT)


@contextmanager
def start_cluster(directory: Path, replica_settings: str = "") -> Iterator[Cluster]:
    with ExitStack() as resources:
        cluster = Cluster(directory)
        cluster.run_command("cluster", "init", "--clients", CLIENT_COUNT, "--base-port", reserve_ports(resources))
        resources.callback(cluster.kill_replicas)
        for replica_id in range(REPLICA_COUNT):
            with (directory / f"replica-{replica_id}" / "replica.toml").open("a") as file:
                file.write(replica_settings)
            cluster.start_replica(replica_id)
        cluster.run_command("status", "--all", "--wait", TIMEOUT_SECONDS)
        yield cluster
