"""Joining with a token. The farm makes its own keys, and sends only their public halves."""

import http.client
import secrets
import ssl
import urllib.error
import urllib.request
from pathlib import Path

import msgspec

from lowmere.config import config_bytes
from lowmere.errors import Unavailable, UserError
from lowmere.farm.config import FarmConfig
from lowmere.files import sync_folder, write_atomically
from lowmere.privacy.cards import Card, mask_public_key, public_key
from lowmere.protocol.codec import Malformed
from lowmere.protocol.joining import JOIN_PATH, Admission, Application, Token
from lowmere.trust.authority import key_pem, load_key, new_key, public_der
from lowmere.trust.tls import TlsFiles

ANSWER_S = 10.0  # and then the next replica is asked, which is harmless


def join(token_text: str, folder: Path) -> FarmConfig:
    """Writes farm.toml last. Until then it can be run again, and applies with the same keys."""
    try:
        token = Token.parse(token_text)
    except Malformed:
        raise UserError("this is not a whole token; copy it again") from None
    if (folder / "farm.toml").exists():
        raise UserError(f"{folder} already holds a farm; give --out a new folder")
    try:
        application = _application(token, folder)
        return _settle(folder, application.card, _apply(token, application))
    except OSError as error:
        raise UserError(f"{error}; put that right, and run this again") from None


def _application(token: Token, folder: Path) -> Application:
    """The keys are safe on the disk before the token is used up."""
    invitation, begun = token.invitation, folder / "joining"
    mark = public_key(invitation.private_key)
    if not begun.exists() and ((folder / "secret").exists() or (folder / "farm.key").exists()):
        raise UserError(f"{folder} already holds a farm's keys; give --out a new folder")
    if begun.exists() and begun.read_bytes() != mark:
        raise UserError(f"{folder} holds a join that was begun with another token; give --out a new folder")
    folder.mkdir(mode=0o700, parents=True, exist_ok=True)
    sync_folder(folder.parent)
    for name, contents in (
        ("joining", mark),
        ("secret", secrets.token_bytes(32)),
        ("farm.key", key_pem(new_key())),
    ):
        if not (folder / name).exists():
            write_atomically(folder / name, contents, 0o600)
    card = invitation.card(mask_public_key((folder / "secret").read_bytes()))
    tls_key = public_der(load_key(folder / "farm.key").public_key())
    return Application(card, tls_key, invitation.claim(card, tls_key))


def _apply(token: Token, application: Application) -> Admission:
    tls = ssl.create_default_context(cadata=token.trusted or None)
    opener = urllib.request.build_opener(
        urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=tls)
    )
    failures = []
    for url in token.urls:
        request = urllib.request.Request(
            url + JOIN_PATH, msgspec.json.encode(application), {"Content-Type": "application/json"}
        )
        try:
            try:
                with opener.open(request, timeout=ANSWER_S) as response:
                    return msgspec.json.decode(response.read(), type=Admission)
            except urllib.error.HTTPError as failure:
                reason = msgspec.json.decode(failure.read(), type=dict[str, str]).get("error")
                raise (UserError if failure.code < 500 else ConnectionError)(reason) from None
        except (OSError, http.client.HTTPException, msgspec.DecodeError) as error:
            failures.append(f"{url}: {error}")
    raise Unavailable("no replica could answer; run this again later.\n  " + "\n  ".join(failures))


def _settle(folder: Path, card: Card, admission: Admission) -> FarmConfig:
    if not card.is_signed_by(admission.enrolment_key):  # Or a replica could have us accept its own cards.
        raise UserError("the replica named an enrolment key that did not make this token")
    config = FarmConfig(
        feeder_id=card.feeder_id,
        replicas=admission.replicas,
        data_dir="data",
        secret="secret",
        card_signature=card.signature.hex(),
        enrolment_key=admission.enrolment_key.hex(),
        cluster_key=admission.cluster_key.hex(),
        site=admission.site,
        tls=TlsFiles("farm.crt", "farm.key", "replicas.crt"),
    )
    write_atomically(folder / "farm.crt", admission.certificate)
    write_atomically(folder / "replicas.crt", admission.trusted)
    write_atomically(folder / "farm.toml", config_bytes(config))
    (folder / "joining").unlink()
    return config
