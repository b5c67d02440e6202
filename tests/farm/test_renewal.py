"""Every replica holds the farms' authority, so a farm or meter checks a new certificate before it uses it."""

from datetime import timedelta
from pathlib import Path

import pytest

from lowmere.client.renewal import install_renewal
from lowmere.pki.authority import Authority, certificate_pem, load_key, new_key
from lowmere.pki.tls import TlsFiles
from lowmere.protocol.codec import Malformed


@pytest.mark.parametrize("meter_of", [None, "north"])
def test_a_certificate_that_would_lock_its_holder_out_is_refused(tmp_path, meter_of):
    ours, other = Authority.create("farms"), Authority.create("farms")
    ours.save(tmp_path / "farms")
    ours.issue("hill", tmp_path / "own", meter_of=meter_of)
    files = TlsFiles("own.crt", "own.key", "farms.crt").within(tmp_path)
    key = load_key(Path(files.key)).public_key()
    held = Path(files.certificate).read_bytes()
    tls = files.client()

    def answer(**options):
        certificate = ours.sign("hill", key, meter_of=meter_of, **options)
        return certificate_pem(certificate) + certificate_pem(ours.certificate)

    for bad in (
        answer(life=timedelta(minutes=1)),
        answer(life=timedelta(days=9999)),
        answer(hosts=["another-use"]),
        other.renew("hill", key, meter_of),
        Authority(other.key, ours.certificate).renew("hill", key, meter_of),
        ours.renew("glen", key, meter_of),
        ours.renew("hill", key, "south"),
        ours.renew("hill", new_key().public_key(), meter_of),
        certificate_pem(other.sign("hill", key, meter_of=meter_of)),
        b"junk",
    ):
        with pytest.raises(Malformed):
            install_renewal(files, bad, tls)
        assert Path(files.certificate).read_bytes() == held
    install_renewal(files, answer(), tls)
    assert Path(files.certificate).read_bytes() != held
