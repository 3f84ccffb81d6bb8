"""Checks the promises on a test cluster whose faults someone else causes."""

import argparse
import sys
import time
from pathlib import Path

from promises.evidence import Evidence
from promises.parties import workload_lines
from promises.plan import NEEDING, state_plan
from promises.record import Audit
from promises.recorder import Recorder
from promises.report import report


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser("scripts/promise-check", description=__doc__)
    verbs = parser.add_subparsers(dest="verb", required=True)
    verbs.add_parser("members", help="print the lines that must end the laid-out workload")
    recording = verbs.add_parser("record", help="start wallets, record, and then check",
                                 formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    recording.add_argument("layout", type=Path, help="the folder from `pledger bench lay-out`")
    recording.add_argument("folder", type=Path, help="a new folder for the wallets and the record")
    recording.add_argument("--seconds", type=float, default=60, help="how long to record")
    recording.add_argument("--seed", type=int, default=1, help="for what the clients choose")
    recording.add_argument("--proving-ms", type=int, default=50, help="a proof's CPU time")
    recording.add_argument("--patience", type=float, default=180,
                           help="seconds to wait for anything that must happen")
    recording.add_argument("--with", dest="occasions", nargs="*", choices=NEEDING, default=["acts"],
                           help="what the run will have, so that more promises must meet a case")
    checking = verbs.add_parser("check", help="check a record again")
    checking.add_argument("folder", type=Path)
    checking.add_argument("audits", type=Path, nargs="*",
                          help="files that each hold the output of one `pledger audit`")
    return parser.parse_args()


def record(options: argparse.Namespace) -> None:
    recorder = Recorder(options.layout.absolute(), options.folder.absolute(), options.seed,
                        options.proving_ms, options.patience)
    state_plan(recorder.tape, options.occasions)
    try:
        recorder.open_offices()
        recorder.start(moves_a_second=40)
        time.sleep(options.seconds)
        recorder.finish()
    finally:
        recorder.close()


def main() -> int:
    options = parse()
    if options.verb == "members":
        print(workload_lines(), end="")
        return 0
    if options.verb == "record":
        record(options)
    seen = Evidence.load(options.folder)
    seen.record.of(Audit).extend(Audit(str(file), file.read_text())
                                 for file in vars(options).get("audits", []))
    return 0 if report(seen) else 1


sys.exit(main())
