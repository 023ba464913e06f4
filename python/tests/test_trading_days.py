"""Two firms trade for two days with stock QuickFIX and the Python client, and one of them fails over on each day."""

import csv
import os
import random
from collections import Counter
from collections.abc import Iterator
from contextlib import ExitStack
from datetime import UTC, datetime, timedelta, timezone
from pathlib import Path

import kestrel
import pytest
from cluster import REPLICA_COUNT, TIMEOUT_SECONDS, Cluster, reserve_ports, wait_until
from fix import DICTIONARY_VARIABLE, Gateway, Trader, compile_trader

QUORUM_SIZE = 5
SYMBOLS = ["ACME", "GLOBEX"]
ORDERS_PER_ROUND = 40
PYTHON_ACCOUNT = "PYTHON"
# It covers the approvals of the schedule.
CLOSE_DELAY = timedelta(seconds=8)
NIGHT_DURATION = timedelta(seconds=3)
ACTIVE_LOG = "opened a cluster session"
STANDBY_LOG = "waiting as a standby"

# The quantity for each day's index, account, symbol and side.
Positions = Counter[tuple[int, str, str, str]]


class Firm:
    """In a development cluster, client N belongs to firm N modulo the replica count."""

    def __init__(
        self, cluster: Cluster, resources: ExitStack, program: Path, firm_id: int, ports: Iterator[int]
    ) -> None:
        self.id = firm_id
        fix_client_id, python_client_id, copy_client_id = (firm_id + index * REPLICA_COUNT for index in range(3))
        cluster.run_command("firm", "drop-copy", copy_client_id, "--firm", firm_id)
        copy_gateway = Gateway(cluster, next(ports), copy_client_id, f"COPY{firm_id}", "drop_copy = true")
        copy_gateway.start_process(resources, ACTIVE_LOG)
        self.drop_copy = Trader(program, f"COPY{firm_id}", [copy_gateway])

        gateway_count = 2 if firm_id == 0 else 1
        self.gateways = [Gateway(cluster, next(ports), fix_client_id, f"FIRM{firm_id}") for _ in range(gateway_count)]
        for gateway, expected_log in zip(self.gateways, [ACTIVE_LOG, STANDBY_LOG], strict=False):
            gateway.start_process(resources, expected_log)
        self.trader = Trader(program, f"FIRM{firm_id}", list(self.gateways))

        client = resources.enter_context(
            kestrel.connect(cluster.directory, python_client_id, request_timeout=TIMEOUT_SECONDS)
        )
        self.session = client.open_session(1)
        self.stream = resources.enter_context(client.subscribe("executions"))
        self.executions: list[kestrel.Execution] = []

    def send_orders(self, generator: random.Random, round_name: str) -> None:
        for index in range(ORDERS_PER_ROUND):
            symbol = generator.choice(SYMBOLS)
            side = generator.choice(["1", "1", "2", "5"])
            terms = f"1=A{index % 2}|55={symbol}|54={side}|40=2|44={generator.randint(9, 11)}"
            name = f"{round_name}-{index}"
            self.trader.send_message(f"D 11={name}|{terms}|38={generator.randint(1, 50)}|59={generator.choice('003')}")
            if index % 5 == 0:
                self.trader.send_message(f"G 11={name}-replace|41={name}|{terms}|38=60")
            elif index % 5 == 1:
                self.trader.send_message(f"F 11={name}-cancel|41={name}|55={symbol}|54={side}")

            order = kestrel.NewOrder(
                generator.choice(SYMBOLS),
                "buy" if index % 2 else "sell",
                generator.randint(1, 50),
                generator.randint(9, 11),
                time_in_force="day" if index % 4 else "gtc",
                cl_ord_id=name,
                account=PYTHON_ACCOUNT,
            )
            self.session.execute(order)

    def rest_order(self, name: str) -> None:
        """Enter a day order in a symbol of its own. The session's earlier requests have then executed."""
        first_index = len(self.trader.messages)
        self.trader.send_message(f"D 11={name}|1=A0|55=QUIET{self.id}|54=1|40=2|44=10|38=5")
        self.trader.wait_for_message({11: name, 150: "0"}, first_index)

    def compute_reported_positions(self, close_time: datetime) -> Positions:
        while update := self.stream.read_update(0.01):
            self.executions += [event for event in update.events if isinstance(event, kestrel.Execution)]
        positions = compute_fix_positions(self.trader, close_time)
        for fill in self.executions:
            positions[int(fill.timestamp >= close_time), PYTHON_ACCOUNT, fill.symbol, fill.side] += fill.quantity
        return positions


def compute_fix_positions(trader: Trader, close_time: datetime) -> Positions:
    """Sum the fills. A repeated ExecID must have PossResend, and counts once."""
    positions = Positions()
    execution_ids = set()
    for fill in [message for message in trader.messages if message.get(150) == "F"]:
        if fill[17] in execution_ids:
            assert fill.get(97) == "Y", fill
            continue
        execution_ids.add(fill[17])
        time = datetime.strptime(fill[60], "%Y%m%d-%H:%M:%S.%f").replace(tzinfo=UTC)
        positions[int(time >= close_time), fill[1], fill[55], "buy" if fill[54] == "1" else "sell"] += int(fill[32])
    return positions


def export_positions(cluster: Cluster) -> dict[int, Positions]:
    """Return each firm's positions, from a signed log that `audit extract` verifies."""
    log_path = cluster.directory / "days.log"
    positions_path = cluster.directory / "positions.csv"
    cluster.run_command("audit", "export", "--replica", 0, "--log", log_path)
    cluster.run_command("audit", "extract", "--log", log_path, "--positions", positions_path)
    rows = list(csv.DictReader(positions_path.read_text().splitlines()))
    dates = sorted({row["trading_date"] for row in rows})
    assert len(dates) == 2

    positions: dict[int, Positions] = {}
    for row in rows:
        key = (dates.index(row["trading_date"]), row["account"], row["symbol"])
        firm_positions = positions.setdefault(int(row["firm"]), Positions())
        firm_positions[*key, "buy"] += int(row["bought_quantity"])
        firm_positions[*key, "sell"] += int(row["sold_quantity"])
    return positions


def approve_schedule(cluster: Cluster, zone: timezone, hours: str) -> None:
    rule = f"LOCAL{-zone.utcoffset(None) // timedelta(hours=1)}"
    options = ["--hours", hours, "--time-zone", rule, "--weekdays", "mon,tue,wed,thu,fri,sat,sun"]
    for firm_id in range(QUORUM_SIZE):
        cluster.run_command("firm", "approve", "schedule", *options, "--firm", firm_id)


def trade_for_a_day(firms: list[Firm], resources: ExitStack, generator: random.Random, start_time: datetime) -> None:
    """Both days use the same ClOrdIDs. The first firm's gateway is killed with requests on their way."""
    for firm in firms:
        firm.drop_copy.log_on(resources, start_time)
        firm.trader.log_on(resources, start_time)
    for firm in firms:
        firm.send_orders(generator, "morning")

    failing_firm = firms[0]
    logon_count = failing_firm.trader.logon_count
    for index in range(ORDERS_PER_ROUND):
        failing_firm.trader.send_message(f"D 11=burst-{index}|1=A1|55=ACME|54=1|40=2|44=11|38=3")
    failing_firm.gateways[0].kill_process()
    firms[1].send_orders(generator, "noon")
    failing_firm.trader.wait_for_logon(logon_count)
    failing_firm.gateways[0].start_process(resources, STANDBY_LOG)
    failing_firm.gateways.reverse()

    for firm in firms:
        firm.send_orders(generator, "afternoon")
        firm.rest_order("last")


@pytest.mark.skipif(DICTIONARY_VARIABLE not in os.environ, reason=f"needs g++, libquickfix-dev, {DICTIONARY_VARIABLE}")
@pytest.mark.timeout(300)
def test_positions_agree_between_reports_drop_copies_and_the_export(cluster: Cluster, tmp_path: Path) -> None:
    generator = random.Random(1)
    # It is noon there, so no local date ends during the test.
    zone = timezone(timedelta(hours=12 - datetime.now(UTC).hour))
    approve_schedule(cluster, zone, "00:00-24:00")

    with ExitStack() as resources:
        program = compile_trader(tmp_path)
        base_port = reserve_ports(resources)
        ports = iter(range(base_port, base_port + 8))
        firms = [Firm(cluster, resources, program, firm_id, ports) for firm_id in range(2)]
        trade_for_a_day(firms, resources, generator, datetime.now(UTC) - timedelta(minutes=1))

        # The second firm's last order is filled while its trader is away.
        firms[1].trader.log_out()
        firms[0].session.execute(kestrel.NewOrder("QUIET1", "sell", 2, 10, cl_ord_id="late", account=PYTHON_ACCOUNT))
        close_time = (datetime.now(zone) + CLOSE_DELAY).replace(microsecond=0)
        open_time = close_time + NIGHT_DURATION
        approve_schedule(cluster, zone, f"{open_time:%H:%M:%S}-{close_time:%H:%M:%S}")
        firms[0].trader.wait_for_message({35: "h", 340: "3"})
        firms[0].trader.wait_for_message({11: "last", 150: "C"})
        for trader in [firms[0].trader, firms[0].drop_copy, firms[1].drop_copy]:
            trader.log_out()

        wait_until(lambda: datetime.now(UTC) > open_time and firms[0].session.get_market_status().is_open)
        first_index = len(firms[1].trader.messages)
        trade_for_a_day(firms, resources, generator, open_time)
        second_day_messages = firms[1].trader.messages[first_index:]
        assert int(second_day_messages[0][34]) <= 3
        firms[1].trader.wait_for_message({11: "last", 150: "F", 32: "2"}, first_index)
        firms[1].trader.wait_for_message({11: "last", 150: "C", 14: "2"}, first_index)

        exported_positions = export_positions(cluster)
        for firm in firms:
            check_firm(firm, exported_positions[firm.id], close_time)


def check_firm(firm: Firm, expected: Positions, close_time: datetime) -> None:
    assert {key[:2] for key in +expected} == {(day, name) for day in (0, 1) for name in ("A0", "A1", PYTHON_ACCOUNT)}
    wait_until(lambda: firm.compute_reported_positions(close_time).total() >= expected.total())
    assert firm.compute_reported_positions(close_time) == expected
    wait_until(lambda: compute_fix_positions(firm.drop_copy, close_time).total() >= expected.total())
    assert compute_fix_positions(firm.drop_copy, close_time) == expected

    assert firm.trader.invalid_lines + firm.drop_copy.invalid_lines == []
    assert [message for message in firm.trader.messages if message.get(150) == "8" or message[35] == "j"] == []
