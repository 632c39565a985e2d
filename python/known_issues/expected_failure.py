"""Marks the test of an open bug, so that only the bug's own symptom is an accepted failure."""

import pytest


class KnownIssueError(Exception):
    """The symptom of an open bug."""


# A pass fails the run, and so does any other exception, such as a failed `assert` of the set-up.
known_issue = pytest.mark.xfail(strict=True, raises=KnownIssueError)


def check_promise(is_kept: bool, symptom: str) -> None:
    """The assertion of a `known_issue` test that fails until the bug is fixed."""
    if not is_kept:
        raise KnownIssueError(symptom)
