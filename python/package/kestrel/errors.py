"""The exceptions of the client. An invalid argument raises `TypeError` or `ValueError`, and nothing is sent."""


class KestrelError(Exception):
    """The base class. `args` holds the message and then the attributes, so that an exception can be pickled."""

    def __str__(self) -> str:
        return str(self.args[0]) if self.args else ""


class ConfigurationError(KestrelError):
    """`cluster.toml` or the key file is missing or invalid, or the replicas' host names do not resolve."""


class NotSentError(KestrelError):
    """The request never left this process. It is safe to submit it again."""


class LeaseLostError(NotSentError):
    """Cancel on disconnect has lapsed or has been taken over. Reconcile the session's orders, and arm it again."""


class RejectedError(KestrelError):
    """The cluster's answer is final, and the request had no effect.

    `reason` is one of the book's reasons, such as `unknown_order`, or `expired`, `voided`, `over_limit`,
    `session_refused`, `duplicate_cl_ord_id` or `invalid_labels`.
    `position` and `receipt` exist only for an order, cancel or replace that the book rejected.
    """

    def __init__(self, message: str, reason: str, position: int | None = None, receipt: bytes | None = None) -> None:
        super().__init__(message, reason, position, receipt)
        self.reason = reason
        self.position = position
        self.receipt = receipt


class InFlightLeaseLostError(RejectedError, LeaseLostError):
    """The book refused an order that was sent before this process had learned that its lease was lost."""


class OutcomeUnknownError(KestrelError):
    """Request `number` may have executed, or may still execute. Submitting it again could execute it twice."""

    def __init__(self, message: str, number: int) -> None:
        super().__init__(message, number)
        self.number = number


class StreamError(KestrelError):
    """A stream did not start, or has failed.

    If the replicas no longer retain the requested events, they have those from about `resume_cursor`.
    If a recovery has given up the history of the requested cursor, the new one begins there.
    """

    def __init__(self, message: str, resume_cursor: str | None = None) -> None:
        super().__init__(message, resume_cursor)
        self.resume_cursor = resume_cursor
