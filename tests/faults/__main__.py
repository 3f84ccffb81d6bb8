"""Runs real processes under load and faults, and checks every promise."""

import argparse
import shutil
import subprocess
import sys
import tempfile
from functools import partial
from pathlib import Path

from faults import quorum, sandbox, schedules
from faults.crowd import Crowd
from faults.network import Network
from faults.regions import Regions
from faults.rig import Rig
from promises.evidence import Evidence
from promises.parties import BORROWERS, HOSTED, LENDER, PARTIES, workload_lines
from promises.plan import state_plan
from promises.report import report

SCHEDULES = {
    "tour": "each fault once, and alone",
    "storm": "several faults at once, at random",
    "edge": "kill the largest minority, split the cluster, and time the answers",
    "soak": "storms, with one seed after another, 3 to 7 validators and varied ledgers",
}


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser("scripts/faults", description=__doc__,
                                     formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("schedule", choices=SCHEDULES,
                        help="; ".join(f"{name}: {text}" for name, text in SCHEDULES.items()))
    parser.add_argument("--seed", type=int, default=1, help="for the faults and the clients")
    parser.add_argument("--validators", type=int, default=5, help="at least 3")
    parser.add_argument("--seconds", type=float, default=90, help="of a storm, and of --rate")
    parser.add_argument("--rate", type=int, default=0, help="tx/s that `pledger bench` adds")
    parser.add_argument("--history-notes", type=int, default=0,
                        help="age the ledger first, so that disks have checkpoints and runs")
    parser.add_argument("--whole-history-mib", type=int,
                        help="with 7 or more validators: a small number makes them code history")
    parser.add_argument("--verifiers", type=int, default=2, help="of each proof; 0 is everyone")
    parser.add_argument("--format", type=int, choices=[3, 4], default=4,
                        help="of the ledger; one of 3 is switched to 4 during the run")
    parser.add_argument("--only", nargs="+", default=[], help="a tour's faults, or their lanes")
    parser.add_argument("--groups", nargs="+", default=[],
                        choices=[one.name for one in PARTIES if not one.changes_keys],
                        help="parties whose wallet is a group of three, which adds their faults "
                             "and sign-on")
    parser.add_argument("--mixed", action="store_true",
                        help="add loans, light wallets, and a host with its faults")
    parser.add_argument("--host-group", action="store_true",
                        help="as --mixed, but the host is a group of three, with a group's faults")
    parser.add_argument("--hub", action="store_true", help="give two banks a payment hub")
    parser.add_argument("--archive", action="store_true", help="add an archive, with its faults")
    parser.add_argument("--replace-validators", action="store_true",
                        help="also replace validators by acts")
    parser.add_argument("--regions", type=Path,
                        help="a file such as bench/regions.json: adds distance and its faults")
    parser.add_argument("--storms", type=int, default=20, help="in a soak")
    parser.add_argument("--keep", type=Path, help="work in this new folder, and keep it")
    options = parser.parse_args()
    options.mixed |= options.host_group
    if options.mixed and set(options.groups) & set(HOSTED):
        parser.error(f"with --mixed, these are hosted and cannot be groups: {', '.join(HOSTED)}")
    if options.hub and options.format < 4:
        parser.error("a payment hub needs format 4")
    return options


def soak(options: argparse.Namespace) -> bool:
    failed = []
    for seed in range(options.seed, options.seed + options.storms):
        storm = ["storm", f"--seed={seed}", f"--validators={3 + seed % 5}",
                 f"--seconds={options.seconds}", f"--rate={options.rate}",
                 f"--history-notes={400_000 if seed % 2 else 0}",
                 f"--verifiers={2 if seed % 3 else 0}"]
        storm += ["--groups", *options.groups] if options.groups else []
        storm += ["--whole-history-mib=1"] if 3 + seed % 5 == 7 else []
        storm += ["--replace-validators"] * options.replace_validators + ["--mixed"] * options.mixed
        storm += ["--archive"] * options.archive + ["--host-group"] * options.host_group
        storm += ["--hub"] * options.hub
        storm += [f"--regions={options.regions}"] if options.regions else []
        print("== scripts/faults", *storm, flush=True)
        if subprocess.run([sys.executable, "-B", "-m", "faults", *storm]).returncode != 0:
            failed.append(seed)
    print(f"{len(failed)} of {options.storms} storms failed.", *failed)
    return not failed


def occasions(options: argparse.Namespace, rig: Rig) -> set[str]:
    """Those that the run is sure to have. A storm draws its faults at random."""
    toured = schedules.faults_for(rig, options.only) if options.schedule == "tour" else []
    has = {"audits": True, "acts": True, "no-other-load": not (options.rate or options.mixed),
           "loans": options.mixed, "host-group": options.host_group,
           "hub": options.hub, "sign-on": options.groups,
           "splits": options.schedule == "edge", "ended-tokens": rig.groups,
           "coded-history": options.whole_history_mib is not None and options.validators >= 7}
    return {name for name in has if has[name]} | {fault.brings for fault in toured}


def try_schedule(options: argparse.Namespace, folder: Path) -> bool:
    crowd = Crowd(folder, options.rate, options.seconds, options.seed) if options.rate else None
    members = (crowd.members() if crowd else "") + workload_lines(
        [LENDER, *BORROWERS] * options.mixed + PARTIES)
    history = f"--history-notes={options.history_notes}"
    mib = options.whole_history_mib
    coding = [] if mib is None else [f"--whole-history-mib={mib}"]
    regions = Regions.read(options.regions, options.validators) if options.regions else None
    rig = Rig(Network(regions), folder, options.validators, options.seed, members,
              [history, f"--verifiers={options.verifiers}", f"--format={options.format}", *coding])
    rig.replaces_validators = options.replace_validators
    if options.mixed:
        rig.recorder.mix()
    rig.start_servers()
    if options.archive:
        rig.start_archive()
    rig.start_clients(options.groups, options.host_group, options.hub)
    state_plan(rig.tape, occasions(options, rig))
    schedule = {"tour": partial(schedules.tour, rig, options.seed, options.only),
                "storm": partial(schedules.storm, rig, options.seed, options.seconds),
                "edge": partial(quorum.walk_the_edge, rig)}[options.schedule]
    playing = [partial(crowd.play, rig.layout, rig.tape, history)] if crowd else []
    rig.recorder.together([schedule, *playing])
    rig.finish()
    return report(Evidence.load(rig.recorder.folder))


def main() -> bool:
    options = parse()
    if options.schedule == "soak":
        return soak(options)
    sandbox.enter()
    folder = (options.keep or Path(tempfile.mkdtemp(prefix="pledger-faults-"))).absolute()
    folder.mkdir(exist_ok=True)
    print(f"Working in {folder}, which is kept if a promise is broken.", flush=True)
    is_sound = try_schedule(options, folder)
    if is_sound and not options.keep:
        shutil.rmtree(folder)
    return is_sound


sys.exit(0 if main() else 1)
