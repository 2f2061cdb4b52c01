"""The audit's command: `sim SHOW SEED...`, `live SHOW SEED...`, or `all`."""
import argparse
import pathlib
import sys

from .nights import audit
from .plant import ROOT, SHOWS


def main():
    parser = argparse.ArgumentParser(prog="outside", description=__doc__)
    parser.add_argument("world", choices=["sim", "live", "restore", "installed", "all"],
                        help="restore: live, and etcd loses its disks too. installed: live, on the installed nodes")
    parser.add_argument("show", nargs="?", choices=SHOWS, default="club")
    parser.add_argument("seeds", nargs="*", type=int, default=[1])
    parser.add_argument("--out", type=pathlib.Path, default=ROOT / "out/audit")
    asked = parser.parse_args()
    nights = [(asked.world, asked.show, seed) for seed in asked.seeds]
    if asked.world == "all":
        nights = [("sim", show, seed) for show in ("club", "hall")
                  for seed in (*range(1, 9), 21, 29, 39, *range(1000, 1004), 1023)]
        nights += [("live", "club", 1), ("live", "hall", 1), ("restore", "hall", 2)]
    return bool(audit(nights, asked.out.resolve()))


sys.exit(main())
