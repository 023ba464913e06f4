"""FIX gateways, and stock QuickFIX initiators that validate every message against the FIX 4.4 dictionary."""

import os
import subprocess
import threading
from collections.abc import Iterable
from contextlib import ExitStack
from datetime import UTC, datetime, timedelta
from pathlib import Path

from cluster import TIMEOUT_SECONDS, Cluster, get_binary, wait_until

DICTIONARY_VARIABLE = "KESTREL_FIX44_DIRECTORY"
_TRADER_SOURCE = Path(__file__).parents[2] / "crates/kestrel/tests/commands/quickfix_trader.cpp"

Message = dict[int, str]


def compile_trader(directory: Path) -> Path:
    program = directory / "quickfix_trader"
    subprocess.run(["g++", "-std=c++14", "-w", _TRADER_SOURCE, "-lquickfix", "-pthread", "-o", program], check=True)
    return program


class Gateway:
    """A gateway of `client_id` with one session, whose SenderCompID is `comp_id`."""

    def __init__(self, cluster: Cluster, port: int, client_id: int, comp_id: str, session_settings: str = "") -> None:
        self.cluster = cluster
        self.port = port
        self.log_path = cluster.directory / f"gateway-{port}.log"
        self.config_path = cluster.directory / f"gateway-{port}.toml"
        self.config_path.touch(mode=0o600)
        self.config_path.write_text(
            f"listen_address = '127.0.0.1:{port}'\nclient = {client_id}\nstate_directory = 'state-{port}'\n"
            f"takeover_seconds = 3\n[[session]]\ncomp_id = '{comp_id}'\nid = 1\npassword = 'secret'\n{session_settings}"
        )

    def start_process(self, resources: ExitStack, expected_log: str) -> None:
        with self.log_path.open("wb") as log:
            command: list[str | Path] = [get_binary(), "gateway", "--config", self.config_path]
            self.process = subprocess.Popen(command, env=self.cluster.environment, stderr=log)
        resources.callback(self.kill_process)
        wait_until(lambda: expected_log in self.log_path.read_text())

    def kill_process(self) -> None:
        self.process.kill()
        self.process.wait()


class Trader:
    """One FIX session, whose message store and received messages outlast its processes."""

    def __init__(self, program: Path, comp_id: str, gateways: list[Gateway]) -> None:
        self.program = program
        self.comp_id = comp_id
        self.gateways = gateways
        self.messages: list[Message] = []
        self.invalid_lines: list[str] = []
        self.logon_count = 0

    def log_on(self, resources: ExitStack, day_start: datetime) -> None:
        """Start the engine with a session that began at `day_start`. QuickFIX resets a store that is older."""
        lines = [
            "[DEFAULT]\nConnectionType=initiator\nReconnectInterval=1\nHeartBtInt=30\nFileStorePath=store",
            f"StartTime={day_start.astimezone(UTC):%H:%M:%S}",
            f"EndTime={day_start.astimezone(UTC) + timedelta(hours=1):%H:%M:%S}",
            f"DataDictionary={os.environ[DICTIONARY_VARIABLE]}/FIX44.xml",
            f"[SESSION]\nBeginString=FIX.4.4\nSenderCompID={self.comp_id}\nTargetCompID=KESTREL",
            f"ResetOnLogon={'Y' if len(self.gateways) > 1 else 'N'}",
        ]
        for index, gateway in enumerate(self.gateways):
            lines.append(f"SocketConnectHost{index or ''}=127.0.0.1\nSocketConnectPort{index or ''}={gateway.port}")
        directory = self.program.parent
        (directory / self.comp_id).write_text("\n".join(lines) + "\n")

        logon_count = self.logon_count
        self.process = subprocess.Popen(
            [self.program, self.comp_id], cwd=directory, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
        )
        self.reader = threading.Thread(target=self._read_lines, args=[self.process.stdout])
        self.reader.start()
        resources.enter_context(self.process)
        resources.callback(self.reader.join)
        resources.callback(self.process.kill)
        self.wait_for_logon(logon_count)

    def wait_for_logon(self, previous_count: int) -> None:
        wait_until(lambda: self.logon_count > previous_count)

    def log_out(self) -> None:
        assert self.process.stdin
        self.process.stdin.close()
        assert self.process.wait(TIMEOUT_SECONDS) == 0
        self.reader.join()

    def send_message(self, text: str) -> None:
        """`text` is a MsgType, a space, and fields that are separated by `|`."""
        print(text, file=self.process.stdin, flush=True)

    def wait_for_message(self, expected: Message, first_index: int = 0) -> None:
        wait_until(lambda: any(expected.items() <= message.items() for message in self.messages[first_index:]))

    def _read_lines(self, lines: Iterable[str]) -> None:
        for line in lines:
            if line.startswith("8="):
                fields = (field.split("=", 1) for field in line.split("|")[:-1])
                self.messages.append({int(tag): value for tag, value in fields})
            elif line == "logon\n":
                self.logon_count += 1
            elif line.startswith("invalid"):
                self.invalid_lines.append(line)
