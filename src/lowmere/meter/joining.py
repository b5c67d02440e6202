"""Joining with a token. The meter makes its own key, and sends only the public half."""

import hashlib
from pathlib import Path

from lowmere.client.joining import apply_to, install_tls, joining_with, make_private_folders, pending_key
from lowmere.config import config_bytes
from lowmere.errors import UserError
from lowmere.files import write_atomically
from lowmere.meter.config import REPLICA_LIST, TLS_FILES, MeterConfig, read_meter_config
from lowmere.protocol.joining import METER_JOIN_PATH, MeterAdmission, MeterApplication, MeterToken


def join(token_text: str, folder: Path) -> MeterConfig:
    """Writes the meter's key, certificate and meter.toml. After a failure it can be run again."""
    with joining_with(MeterToken, token_text, "lowmere meters add") as token:
        # Each token has its own pending key, so that trying one token loses no other's.
        pending = folder / f"joining-{hashlib.sha256(token.secret.encode()).hexdigest()[:16]}.key"
        if not (folder / "meter.toml").exists():
            _settle(token, folder, pending)
        elif not pending.exists():  # Otherwise this token's join was interrupted while it tidied up.
            raise UserError(f"{folder} already holds a meter.toml; give --out a new folder")
        config = read_meter_config(folder / "meter.toml")
        pending.unlink()
    return config


def _settle(token: MeterToken, folder: Path, pending: Path) -> None:
    """Apply, and write the files. meter.toml is last, so that a folder with one holds all that it names."""
    make_private_folders(folder)
    application = MeterApplication(token.feeder_id, token.meter_id, token.secret, pending_key(pending))
    admission = apply_to(token, METER_JOIN_PATH, application, MeterAdmission)
    install_tls(folder, TLS_FILES, pending, admission)
    write_atomically(folder / REPLICA_LIST, admission.replica_list)
    config = MeterConfig(
        token.feeder_id, token.meter_id, admission.cap_kw, admission.replicas, admission.cluster_key.hex()
    )
    write_atomically(folder / "meter.toml", config_bytes(config))
