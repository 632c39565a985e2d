"""The errors of client calls, which are raised after the client's own retries."""

from surgepage._types import PageId


class SurgepageError(Exception):
    """The base class. `is_retryable` says whether the same call can succeed later."""

    is_retryable: bool = False


class ConfigError(SurgepageError):
    """The configuration file or the credential cannot be used."""


class UnavailableError(SurgepageError):
    """No node could answer within the timeout."""

    is_retryable = True


class NotYetReceivedError(SurgepageError):
    """The requested position is past the end of the log that the page servers have."""

    is_retryable = True
    received: int


class TooOldError(SurgepageError):
    """The requested position is no longer retained."""

    oldest_readable: int


class LeaseEndedError(SurgepageError):
    """The lease expired, was released, or was ended to free a page server's memory or disk."""


class PositionMismatchError(SurgepageError):
    """The batch was not saved, because the log does not end at `expected_start`."""

    log_end: int


class ConflictError(SurgepageError):
    """The batch was not saved, because `pages` may have changed after `unchanged_since`.

    Read them again at `position` or later. The writer's other batches are not affected.
    """

    pages: list[PageId]
    position: int


class FencedError(SurgepageError):
    """The batch was not saved, because the writer's session has ended."""


class EpochEndedError(SurgepageError):
    """The log has begun a new epoch, which reuses positions, so kept pages may be wrong.

    Calls fail until `Client.accept_epoch`.
    """


class AbortedError(SurgepageError):
    """The batch was not saved, because an earlier batch of its writer was refused."""


class OutcomeUnknownError(SurgepageError):
    """The writer's session ended after a reply was lost. The batch may have been saved."""


class CorruptError(SurgepageError):
    """No copy of the page is intact."""


class InvalidRequestError(SurgepageError, ValueError):
    """The request or record is malformed or past a limit."""


class PermissionDeniedError(SurgepageError):
    """The credential is not trusted, or its role does not allow the request."""
