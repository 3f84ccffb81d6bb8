"""Runs every check, and says what it found."""

from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass, field
from itertools import pairwise

from promises import (governance_checks, ledger_checks, line_checks, loan_checks, service_checks,
                      time_checks, wallet_checks, wire_checks)
from promises.evidence import Cases, Evidence
from promises.record import Call, Mishap, Plan, Request

CHECKS = [check for part in [ledger_checks, wallet_checks, service_checks, time_checks, line_checks,
                             loan_checks, wire_checks, governance_checks]
          for check in part.CHECKS]
EXAMPLES = 3


@dataclass
class Finding:
    cases: int = 0
    broken: list[object] = field(default_factory=list)


def examine(check: Callable[[Evidence], Cases], seen: Evidence) -> Finding:
    finding = Finding()
    try:
        for holds, case in check(seen):
            finding.cases += 1
            if not holds:
                finding.broken.append(case)
    except (LookupError, AttributeError, ValueError, StopIteration, AssertionError) as error:
        if not seen.record.of(Mishap):
            raise
        # The run could not gather all its evidence. The other checks still judge what it has.
        finding.broken.append(f"the evidence is too short to judge this: {error!r}")
    return finding


def summarise(seen: Evidence) -> None:
    for name, answers in [("Validators", [call.answer for call in seen.record.of(Call)]),
                          ("Wallets", [request.status for request in seen.record.of(Request)])]:
        print(f"{name} answered:", ", ".join(f"{count} {answer}" for answer, count
                                             in Counter(answers).most_common()))
    accepted, refused = ledger_checks.edge_of_the_window(seen)
    commits = sorted(call.done for call in seen.answered("committed"))
    print(f"Seals {seen.ledger.first} to {seen.ledger.last} hold {len(seen.ledger.rows)} "
          f"transactions. The 64th root was accepted {accepted} times, and the 65th refused "
          f"{refused} times. The longest time with no commit was "
          f"{max((later - one for one, later in pairwise(commits)), default=0):.1f} s.")


def report(seen: Evidence) -> bool:
    """Whether no promise was broken, and each that the run was meant to try met a case."""
    summarise(seen)
    plans = seen.record.of(Plan)
    broken = untried = 0
    for check in CHECKS:
        finding = examine(check, seen)
        broken += bool(finding.broken)
        is_meant = all(check.__name__ in plan.promises for plan in plans)
        untried += is_meant and not finding.cases
        verdict = ("BROKEN" if finding.broken
                   else "kept" if finding.cases else "UNTRIED" if is_meant else "spared")
        print(f"{verdict:8}{check.__name__:33}{len(finding.broken)} wrong of {finding.cases}")
        for case in finding.broken[:EXAMPLES]:
            print(f"    {str(case)[:2000]}")
    if untried:
        print(f"UNTRIED: {untried} of the promises that this run was meant to try met no case.")
    print(f"BROKEN: {broken} of the promises." if broken else "No promise was broken.", flush=True)
    return broken + untried == 0
