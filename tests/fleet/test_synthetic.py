import numpy as np
import pytest
import typer
from typer.testing import CliRunner

from lowmere.cli.fleet import fleet as fleet_command
from lowmere.lab.fleet.faults import read_faults
from lowmere.lab.fleet.folder import HISTORY, read_fleet
from lowmere.lab.fleet.synthetic import generate, starting_at


def peaks_of_cap(fleet, feeder):
    """The feeder's peak with idle batteries, and with each one acting on the price alone."""
    rows = [fleet.row(site.site_id) for site in feeder.sites]
    net_kw = np.nan_to_num(fleet.demand_kw[rows] - fleet.solar_kw[rows])
    batteries = [(site.battery.kwh, site.battery.kw, site.battery.efficiency) for site in feeder.sites]
    kwh, kw, efficiency = np.array(batteries).T
    cheap = fleet.import_price <= np.quantile(fleet.import_price, 0.15)
    stored_kwh, peak_kw = kwh / 2, 0
    for at in range(HISTORY, net_kw.shape[1]):
        if cheap[at]:
            power_kw = np.minimum(kw, 4 * (kwh - stored_kwh) / efficiency)
        else:
            power_kw = -np.minimum(np.minimum(kw, net_kw[:, at].clip(0)), 4 * stored_kwh * efficiency)
        stored_kwh = stored_kwh + np.where(power_kw > 0, power_kw * efficiency, power_kw / efficiency) / 4
        peak_kw = max(peak_kw, (net_kw[:, at] + power_kw).sum())
    return net_kw.sum(axis=0).max() / feeder.cap_kw, peak_kw / feeder.cap_kw


def test_the_default_is_900_very_uneven_farms_on_45_megawatts():
    fleet = generate()
    (feeder,) = fleet.feeders
    assert (len(feeder.sites), feeder.cap_kw, fleet.rounds) == (900, 45_000, 14 * 24)
    assert sum(site.share_kw for site in feeder.sites) <= feeder.cap_kw
    small, large = np.percentile(np.nanmean(fleet.demand_kw, axis=1), [5, 95])
    assert large > 10 * small
    assert 0 < np.isnan(fleet.demand_kw).mean() < 0.01
    assert 0 < sum(site.battery.kwh == 0 for site in feeder.sites) < 100


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize(
    "options",
    [
        {},
        {"sites": 1, "days": 8},
        {"sites": 8, "days": 8},
        {"sites": 30, "days": 9, "drift": True},
        {"sites": 200, "feeders": 7, "days": 8},
        {"sites": 100, "market": True},
        {"sites": 12, "days": 9, "spiky": True},
        {"sites": 300, "feeders": 2, "spiky": True, "drift": True},
    ],
)
def test_uncoordinated_batteries_breach_the_cap_and_idle_ones_do_not(options, seed):
    fleet = generate(seed=seed, **options)
    for feeder in fleet.feeders:
        idle, uncoordinated = peaks_of_cap(fleet, feeder)
        assert idle < 0.91
        assert uncoordinated > 1.05


def test_the_seed_decides_the_fleet():
    first, again, other = (generate(60, 5, 8, seed) for seed in (1, 1, 2))
    assert first.feeders == again.feeders != other.feeders
    assert first.demand_kw.tobytes() == again.demand_kw.tobytes() != other.demand_kw.tobytes()
    assert first.solar_kw.tobytes() == again.solar_kw.tobytes() != other.solar_kw.tobytes()


def test_many_feeders_are_uneven_and_none_is_too_small_for_a_private_sum():
    sizes = [len(feeder.sites) for feeder in generate(3000, 110, 8).feeders]
    assert (len(sizes), sum(sizes)) == (110, 3000)
    assert 8 <= min(sizes) < max(sizes) / 10


def test_farms_milk_twice_a_day_under_one_sky():
    fleet = generate(sites=100)
    by_hour = np.nanmean(fleet.demand_kw.reshape(-1, 24, 4), axis=(0, 2))
    assert min(by_hour[7], by_hour[17]) > 2 * max(by_hour[1], by_hour[13])
    noon_kw = np.nan_to_num(fleet.solar_kw[:, 50::96])
    assert np.median(np.corrcoef(noon_kw[noon_kw.any(axis=1)])) > 0.8
    assert np.nanmax(fleet.solar_kw[:, ::96]) == 0


def test_drift_grows_the_load_and_the_market_goes_negative():
    fleet = generate(sites=100, market=True, drift=True)
    daily_kw = np.nanmean(fleet.demand_kw.reshape(100, -1, 96), axis=(0, 2))
    assert daily_kw[[6, -1]] / daily_kw[0] == pytest.approx([1, 1.25], abs=0.04)
    assert fleet.import_price.min() < 0
    assert (fleet.export_price < fleet.import_price).all()


@pytest.mark.parametrize("seed", range(3))
def test_a_spiky_fleet_is_as_hard_to_forecast_as_measured_meters(seed):
    """The lower bounds are a little under the measured figures in journal/fixes/live-loop/spiky-fleet.md."""
    fleet = generate(sites=269, seed=seed, spiky=True)
    demand = np.nan_to_num(fleet.demand_kw) / fleet.feeders[0].cap_kw
    assert 5.5 < np.median(demand.max(axis=1) / demand.mean(axis=1)) < 8
    days = demand.sum(axis=0).reshape(-1, 96)
    assert 0.11 < days.mean(axis=1).std() / days.mean() < 0.2
    errors = [days[day] - days[day - 7 : day].mean(axis=0) for day in range(7, len(days))]
    assert 0.065 < np.sqrt(np.mean(np.square(errors))) < 0.12
    assert 0.2 < np.quantile(abs(np.diff(days.ravel())), 0.99) < 0.35


def test_a_later_start_keeps_every_reading_and_price_at_its_time():
    whole = generate(8, days=9, market=True)
    later = starting_at(whole, 16)
    assert (later.rounds, later.first_interval - whole.first_interval) == (whole.rounds - 16, 64)
    for name in ("demand_kw", "solar_kw", "import_price", "export_price"):
        np.testing.assert_array_equal(getattr(later, name), getattr(whole, name)[..., 64:])


def test_the_command_writes_a_readable_folder_and_overwrites_only_when_told(tmp_path):
    app = typer.Typer()
    app.add_typer(fleet_command)

    def run(*options):
        return CliRunner().invoke(app, ["fleet", str(tmp_path), "--days", "8", *options]).exit_code

    assert run("--sites", "2", "--feeders", "3") == 2
    assert run("--sites", "20", "--feeders", "2") == 0
    assert run("--sites", "10") == 2
    fleet = read_fleet(tmp_path)
    assert (len(fleet.site_ids), len(fleet.feeders)) == (20, 2)
    assert read_faults(tmp_path / "faults.json", fleet, replicas=1).replica_events
    assert not any(feeder.metered for feeder in fleet.feeders)
    assert run("--sites", "10", "--spiky", "--meter", "--force") == 0
    assert [(len(each.sites), each.metered) for each in read_fleet(tmp_path).feeders] == [(10, True)]
