"""Joining with a token. The meter makes its own key, and sends only the public half."""

import hashlib
from pathlib import Path

from lowmere.client.joining import apply_to
from lowmere.config import config_bytes
from lowmere.errors import UserError
from lowmere.files import sync_folder, write_atomically
from lowmere.meter.config import REPLICA_LIST, TLS_FILES, MeterConfig, read_meter_config
from lowmere.pki.authority import key_pem, load_key, new_key, public_der
from lowmere.protocol.codec import Malformed
from lowmere.protocol.joining import METER_JOIN_PATH, MeterAdmission, MeterApplication, MeterToken


def join(token_text: str, folder: Path) -> MeterConfig:
    """Writes the meter's key, certificate and meter.toml. After a failure it can be run again."""
    try:
        token = MeterToken.parse(token_text)
    except Malformed:
        raise UserError("this is not a whole token from `lowmere meters add`; copy it again") from None
    # Each token has its own pending key, which is on the disk before the token is used up.
    pending = folder / f"joining-{hashlib.sha256(token.secret.encode()).hexdigest()[:16]}.key"
    try:
        if not (folder / "meter.toml").exists():
            _settle(token, folder, pending)
        elif not pending.exists():  # Otherwise this token's join was interrupted while it tidied up.
            raise UserError(f"{folder} already holds a meter.toml; give --out a new folder")
        config = read_meter_config(folder / "meter.toml")
        pending.unlink()
    except OSError as error:
        raise UserError(f"{error}; put that right, and run this again") from None
    return config


def _settle(token: MeterToken, folder: Path, pending: Path) -> None:
    """Writes meter.toml last, so that a folder with one holds all that it names."""
    folder.mkdir(mode=0o700, parents=True, exist_ok=True)
    sync_folder(folder.resolve().parent)
    if not pending.exists():
        write_atomically(pending, key_pem(new_key()), 0o600)
    tls_key = public_der(load_key(pending).public_key())
    application = MeterApplication(token.feeder_id, token.meter_id, token.secret, tls_key)
    admission = apply_to(token.urls, token.trusted, METER_JOIN_PATH, application, MeterAdmission)
    write_atomically(folder / TLS_FILES.key, pending.read_bytes(), 0o600)
    write_atomically(folder / TLS_FILES.certificate, admission.certificate)
    write_atomically(folder / TLS_FILES.trusted, admission.trusted)
    write_atomically(folder / REPLICA_LIST, admission.replica_list)
    config = MeterConfig(
        token.feeder_id, token.meter_id, admission.cap_kw, admission.replicas, admission.cluster_key.hex()
    )
    write_atomically(folder / "meter.toml", config_bytes(config))
