"""A worker's answers to a farm's first message, by the register: admission to a feeder, or a certificate."""

from collections.abc import Iterable, Mapping

from cryptography.hazmat.primitives.asymmetric.ec import EllipticCurvePublicKey
from msgspec.structs import replace

from lowmere.core.protocol.messages import HealthReport, Hello, NewRoundInputs, Rejected, Renew, Renewed
from lowmere.errors import UserError
from lowmere.replica.config import ReplicaConfig
from lowmere.replica.link.gateway import frame
from lowmere.replica.link.messages import Registered, feeder_digest, key_digest
from lowmere.replica.link.peer import Peer, ShareHolder
from lowmere.replica.owner.feeder_owner import Owner
from lowmere.replica.owner.roster_sync import is_shut_out, key_refusal, refusal
from lowmere.runtime.pki.authority import offered_key
from lowmere.store.client import Client
from lowmere.store.credentials import Register, read_register


def answer_hello(owner: Owner, connection: Peer, hello: Hello, relay: ShareHolder) -> bool:
    """Welcome a farm and give it to a loaded owner, or tell it why not. Returns whether it was welcomed."""
    machine, register, card = owner.machine, owner.roster_sync.register, hello.card
    assert machine and owner.welcome
    if reason := refusal(register, connection, card):
        connection.reject(Rejected(0, "unknown", reason, is_shut_out(register, card.site_id)))
        return False
    owner.clock_check.heard(card.site_id, hello.wall_s)  # A round may be waiting for farms' clocks.
    if owner.clock_check.is_outvoted:
        reason = "the replicas' clocks differ"
    elif not owner.admits(card.site_id):
        if outlook := machine.outlook:
            connection.write(frame(NewRoundInputs(outlook.for_farm(card.site_id))))
        reason = "this farm is not yet listed as installed"
    elif owner.is_checking_with_older_card(card):
        reason = "its new keys take part from the next round"
    if reason:
        connection.write(frame(Rejected(0, "unknown", reason)))
        return False
    connection.write(frame(owner.welcome))
    owner.roster_sync.greet(connection, hello)
    owner.datagrams.greeted(card.site_id, hello.boot)
    owner.joined(connection, card, hello.live_sum, relay, hello.keeper_nonce)
    return True


def note_other_format(owner: Owner, site_id: str, fingerprint: bytes, format: int) -> None:
    """List a farm for the operator as having other software, if it is this owner's and the key is its own."""
    register = owner.roster_sync.register
    if register and site_id in register.sites and not key_refusal(register, site_id, fingerprint):
        owner.new_reports[site_id] = HealthReport(f"wire-format-{format}", ("format",))


class RegisteredKeys:
    """Names the keys in a worker's registers for the relays, and works that out again only on a change."""

    def __init__(self) -> None:
        self._edition: list[tuple[str, tuple[int, int]]] = []
        self._sizes: Mapping[str, int] | None = None
        self._registered = Registered(b"")

    def of(self, owners: Iterable[Owner], sizes: Mapping[str, int] | None) -> Registered:
        """The keys that these owners would admit, and the feeders in `sizes`, if those have been read."""
        if sizes is not None and sizes != self._sizes:
            feeders = b"".join(map(feeder_digest, sizes))
            self._sizes, self._registered = sizes, replace(self._registered, feeders=feeders)
        registers = [register for owner in owners if (register := owner.roster_sync.register)]
        edition = [(register.feeder.feeder_id, register.revisions) for register in registers]
        if edition != self._edition:
            digests = (
                key_digest(site_id, enrolment.key)
                for register in registers
                for site_id, enrolment in register.enrolments.items()
                if enrolment.key and not is_shut_out(register, site_id)
            )
            self._edition = edition
            self._registered = replace(self._registered, digests=b"".join(sorted(digests)))
        return self._registered


class CertificateDesk:
    """Renews farms' certificates, for any feeder."""

    def __init__(self, config: ReplicaConfig, client: Client) -> None:
        self._config, self._client = config, client
        self._registers: dict[str, Register | None] = {}  # as last read, since that is costly

    async def renew(self, connection: Peer, present_key: EllipticCurvePublicKey, renew: Renew) -> None:
        """Answer a farm's request. Raises StoreUnavailable."""
        feeder_id = renew.card.feeder_id
        register = await read_register(self._client, feeder_id, self._registers.get(feeder_id))
        self._registers[feeder_id] = register
        if reason := refusal(register, connection):
            connection.reject(Rejected(0, "unknown", reason))
            return
        try:  # A certificate for another key opens nothing until the register names that key.
            key = offered_key(renew.tls_key) if renew.tls_key else present_key
        except UserError as error:
            connection.reject(Rejected(0, "malformed", str(error)))
            return
        connection.write(frame(Renewed(self._config.farm_authority().renew(connection.site_id, key))))
