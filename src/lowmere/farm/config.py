"""A farm controller's config. Relative paths start from the config's folder."""

from pathlib import Path
from typing import Annotated

from msgspec import Meta, Struct
from msgspec.structs import replace

from lowmere.battery.physics import Site
from lowmere.config import Hex, read_config
from lowmere.privacy.cards import Card, mask_public_key
from lowmere.protocol.farm import Identity
from lowmere.protocol.settings import Seconds
from lowmere.trust.tls import TlsFiles


class FarmConfig(Struct, frozen=True, forbid_unknown_fields=True):
    feeder_id: str
    replicas: Annotated[tuple[str, ...], Meta(min_length=1)]  # host:port
    data_dir: str
    secret: str  # path of 32 random bytes
    card_signature: Hex
    enrolment_key: Hex
    cluster_key: Hex
    site: Site
    tls: TlsFiles
    patience_s: Seconds = 5.0  # until the coordinator says otherwise
    trace: str | None = None  # path of a CSV file that stands in for the meter

    def identity(self) -> Identity:
        secret = Path(self.secret).read_bytes()
        card = Card(
            self.site.site_id, self.feeder_id, mask_public_key(secret), bytes.fromhex(self.card_signature)
        )
        return Identity(card, secret, bytes.fromhex(self.enrolment_key), bytes.fromhex(self.cluster_key))


def read_farm_config(path: Path) -> FarmConfig:
    config, folder = read_config(path, FarmConfig), path.resolve().parent
    return replace(
        config,
        data_dir=str(folder / config.data_dir),
        secret=str(folder / config.secret),
        tls=config.tls.within(folder),
        trace=config.trace and str(folder / config.trace),
    )
