"""Support for the tests of the README's known issues."""


class KnownIssueError(Exception):
    """The symptom of an open bug. `xfail(raises=KnownIssueError)` accepts no other failure."""
