"""The operator's settings for the cap check, and farms that are listed before they are installed."""

import pytest

pytestmark = pytest.mark.cluster
REPLICAS, FEEDERS = 1, ["north", "south"]


def test_settings_are_stored_shown_and_recorded(coop):
    before = coop.ask("feeders", "show-check", "north")
    assert (before["firm_cap_kw"], before["is_firm_cap_stated"]) == (0, False)
    coop.ask("feeders", "set-check", "north", "--safety=1.25", "--design-shift-h=0.75", "--firm-cap-kw=80")
    changed = {"safety": 1.25, "design_shift_h": 0.75, "firm_cap_kw": 80, "is_firm_cap_stated": True}
    assert coop.ask("feeders", "show-check", "north") == before | changed
    assert "safety 1.25, design_shift_h 0.75, firm_cap_kw 80" in coop.run("changes").stdout
    assert "firm cap: 80 kW\n" in coop.run("feeders", "show-check", "north").stdout
    assert "below the firm cap of 80 kW" in coop.run("caps", "add", "north", "79").stdout
    assert "firm cap" not in coop.run("caps", "add", "north", "80").stdout


def test_losses_and_the_guard_are_set_and_the_room_that_they_take_is_shown(coop):
    before = coop.ask("feeders", "show-check", "south")
    assert (before["losses"], before["guard"]) == (0.03, "connection")
    done = coop.run("feeders", "set-check", "south", "--losses=0.25", "--guard=declared")
    assert "losses 0.25, guard declared" in done.stdout and "can now breach the cap" in done.stdout
    after = coop.ask("feeders", "show-check", "south")
    assert (after["losses"], after["guard"], after["unseen"]["parts_kw"]["losses"]) == (0.25, "declared", 20)
    assert "losses 20 kW" in coop.run("feeders", "show-check", "south").stdout
    assert "losses 20 kW" in coop.run("status", "--feeder=south").stdout
    refused = coop.run("feeders", "set-check", "south", "--guard=none")
    assert refused.returncode == 2 and "connection or declared" in refused.stderr


@pytest.mark.parametrize(
    ("body", "words"),
    [
        ({}, "at least one"),
        ({"safety": 0.4}, "safety"),
        ({"losses": 3}, "losses"),
        ({"guard": "none"}, "guard"),
        ({"design_rise": 20}, "design_rise"),
        ({"design_shift_h": 0.3}, "design_shift_h"),
        ({"firm_cap_kw": 101}, "expected at most the cap of 100"),
        ({"firm_cap_kw": 0.07}, "Is it in MW"),
        ({"uninstalled_peak_kw": 60_000}, "Is it in W"),
    ],
)
def test_a_wrong_setting_changes_nothing(coop, body, words):
    before = coop.ask("feeders", "show-check", "north")
    assert words in coop.post("feeders/north/check-settings", **body)
    assert coop.ask("feeders", "show-check", "north") == before


def test_a_farm_is_uninstalled_until_it_joins_and_its_load_is_never_left_out(coop):
    def uninstalled():
        found = coop.ask("feeders", "show-check", "south")
        return found["uninstalled_sites"], found["uninstalled_peak_kw"]

    coop.ask("farms", "change", "south-1", "--not-installed")
    assert uninstalled() == (1, 200)  # its connection
    coop.ask("feeders", "set-check", "south", "--uninstalled-peak-kw=30")
    assert "taken as 230 kW" in coop.run("farms", "change", "south-2", "--not-installed").stdout
    assert coop.run("farms", "list", "--feeder=south").stdout.count("(not installed)") == 2
    assert coop.join("south-1").site.installed and coop.farms("south")["south-1"]["installed"]
    assert uninstalled() == (1, 230)
    assert "revoke it first" in coop.post("farms/south-1", installed=False)
    coop.join("south-2")
    assert uninstalled() == (0, 0)
