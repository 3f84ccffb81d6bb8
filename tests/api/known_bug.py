"""Marks the checks that are expected to fail for one of the README's known issues."""
from collections.abc import Iterator
from contextlib import contextmanager


@contextmanager
def known_bug(bug_id: str) -> Iterator[None]:
    """Passes only if a check inside fails. Other errors, and failures outside, count."""
    try:
        yield
    except AssertionError as failure:
        print(f"{bug_id} shows, as expected: {failure}")
    else:
        raise AssertionError(f"{bug_id} no longer shows. Remove it from the README's known issues.")
