"""The one kind of error that a command prints as a plain sentence."""


class UserError(Exception):
    """Something that the person running the command can put right. The message says what."""
