"""Operating a co-op from Python. See docs/how-to/python-client.md."""

from lowmere.errors import Denied, Unavailable, UserError
from lowmere.operator.client import Client
from lowmere.operator.proof import check_proof

__all__ = ["Client", "Denied", "Unavailable", "UserError", "check_proof"]
