"""`make defects` is too slow for `make test`, so this checks only that its list still fits the source."""

import subprocess
import sys

from product import REPOSITORY


def test_every_planted_defect_still_fits_its_file():
    done = subprocess.run([sys.executable, REPOSITORY / "tools" / "plant-defects", "--check"], capture_output=True, text=True)
    assert done.returncode == 0, done.stderr
