"""The errors that a command prints as a plain sentence."""


class UserError(Exception):
    """Something that the person running the command can put right. The message says what."""

    exit_code = 2


class Unavailable(UserError):
    """The cluster can't be reached, or has no quorum."""

    exit_code = 3


class Denied(UserError):
    """The token is unknown, or its role is too low."""

    exit_code = 4
