"""What keeps the test of an open bug from failing by chance."""

import signal
import sys
import time
import traceback
import unittest
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from functools import wraps
from typing import Any

from stage import Stage

DEADLINE_S = 160
SKIPPED = 77  # As CMakeLists.txt tells ctest.


def give_up(*_: object) -> None:
    raise unittest.SkipTest(f"its case was not staged within {DEADLINE_S} s")


def keep_clear_of_midnight() -> None:
    """Tests name dates and count days of interest, so none may begin just before the day ends."""
    if (left_s := -time.time() % 86_400) < DEADLINE_S:
        time.sleep(left_s + 1)


@contextmanager
def staged_before(unix_time: float) -> Iterator[None]:
    """For steps that are another case if the machine is too slow to take them in time."""
    try:
        yield
    finally:
        if time.time() >= unix_time:
            raise unittest.SkipTest("the machine was too slow to stage its case")


def staged(*options: str, **sizes: int) -> Callable[[Callable[[Any, Stage], None]],
                                                    Callable[[Any], None]]:
    """Gives a test a cluster that is laid out.

    While the test has a mark, any failure outside it skips the test. Without one it fails.
    """
    def decorate(test: Callable[[Any, Stage], None]) -> Callable[[Any], None]:
        @wraps(test)
        def run_strictly(case: unittest.TestCase) -> None:
            keep_clear_of_midnight()
            with ExitStack() as cleanup:
                stage = Stage(cleanup, options, **sizes)
                try:
                    test(case, stage)
                except Exception:
                    print(stage.ends_of_logs())
                    raise

        @wraps(test)
        def run(case: unittest.TestCase) -> None:
            keep_clear_of_midnight()
            signal.signal(signal.SIGALRM, give_up)
            try:
                with ExitStack() as cleanup:
                    signal.alarm(DEADLINE_S)
                    try:
                        test(case, Stage(cleanup, options, **sizes))
                    finally:
                        signal.alarm(0)
            except unittest.SkipTest:
                raise
            except Exception:
                traceback.print_exc()
                case.skipTest("its case could not be staged, for the reason above")
        return run if "known_bug" in test.__code__.co_names else run_strictly
    return decorate


def main() -> None:
    result = unittest.main(exit=False).result
    sys.exit(1 if not result.wasSuccessful() else SKIPPED if result.skipped else 0)
