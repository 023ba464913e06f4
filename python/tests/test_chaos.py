"""`kestrel-lab chaos` with the Python client, and with faults that need the `kestrel` binary."""

import subprocess
import sys
from pathlib import Path

from cluster import get_binary


def test_results_and_fills_survive_kills_and_a_change_of_members(tmp_path: Path) -> None:
    binary = Path(get_binary())
    # The first round of this seed has all three faults.
    options = "--seed 5 --seconds 8 --rate 500 --resting-orders 1000 --faults kill-python,kill-all,replace-member"
    paths = [f"--python={sys.executable}", f"--kestrel={binary}", f"--work-directory={tmp_path}"]
    output = subprocess.check_output([binary.with_name("kestrel-lab"), "chaos", *options.split(), *paths], text=True)
    for expected in ["KillPython", "KillAll", "ReplaceMember", "Python session", "PASSED"]:
        assert expected in output
