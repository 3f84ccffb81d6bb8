"""Marks checks as expected to fail, for one of the README's known issues."""

import unittest
from collections.abc import Iterator
from contextlib import contextmanager


@contextmanager
def known_bug(bug_id: str) -> Iterator[None]:
    """Goes around a test, or better around just its checks of the right behaviour.

    Real processes can miss a race, so a run in which the bug does not show counts as skipped.
    """
    try:
        yield
    except AssertionError as failure:
        print(f"{bug_id} shows, as expected: {failure}")
    else:
        raise unittest.SkipTest(f"{bug_id} did not show. If it is fixed, remove its mark.")
