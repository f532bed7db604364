"""What can be raised. A message that is refused or missed raises nothing: its report says so."""

from ._native import Report


class Error(Exception):
    """The base of this package's exceptions."""


class ConnectError(Error):
    """The cluster file or the key cannot be used, or no node let the client in."""


class UnknownName(Error, LookupError):
    """The cluster has no actor, set or endpoint of that name."""


class Closed(Error):
    """The client was closed, or this process was forked from the one that connected it."""


class Detached(Error):
    """Another client has attached as this endpoint, or the key does not allow it."""


class Forbidden(Error):
    """The key may not read states or the history."""


class NotDelivered(Error):
    """A question was refused or missed."""

    def __init__(self, report: Report) -> None:
        super().__init__(report)
        self.report = report

    def __reduce__(self) -> tuple[type[Error], tuple[str]]:
        # A report cannot leave its process.
        return Error, (str(self),)


class Unanswered(Error):
    """A question may have been handled, but no answer came by the deadline. Or no replica answered `inspect`."""
