"""Runs real processes under load and faults, and checks every promise."""

import argparse
import shutil
import sys
import tempfile
from pathlib import Path

from faults import sandbox, schedules
from faults.rig import Rig
from promises.evidence import Evidence
from promises.processes import run
from promises.report import report


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser("scripts/faults", description=__doc__,
                                     formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("schedule", choices=["tour", "storm"],
                        help="each fault once and alone, or several at once at random")
    parser.add_argument("--seed", type=int, default=1, help="for the faults and the clients")
    parser.add_argument("--validators", type=int, default=5, help="at least 3")
    parser.add_argument("--seconds", type=float, default=60, help="of a storm")
    parser.add_argument("--only", nargs="+", default=[], help="a tour's faults, or their lanes")
    return parser.parse_args()


def main() -> int:
    options = parse()
    sandbox.enter()
    folder = Path(tempfile.mkdtemp(prefix="pledger-faults-"))
    print(f"Working in {folder}, which is kept if a promise is broken.", flush=True)
    rig = Rig(folder, options.validators, options.seed)
    rig.start()
    if options.schedule == "tour":
        schedules.tour(rig, options.seed, options.only)
    else:
        schedules.storm(rig, options.seed, options.seconds)
    rig.finish()
    is_sound = report(Evidence.load(rig.recorder.folder))
    for disk in rig.disks.values():
        disk.take_image()
        run("umount", disk.folder)
    if is_sound:
        shutil.rmtree(folder)
    return 0 if is_sound else 1


sys.exit(main())
