"""Study a small fleet with and without meters at the feeder's head, and look at the tables."""

from lowmere import research

fleet = research.generate_fleet(sites=16, days=8)  # or research.read_fleet("a/fleet/folder")

for meters in False, True:
    result = research.study(fleet, meters=meters)
    # Not `saving`: it counts the charge that is left at the end as a cost, which outweighs one day's gain.
    print("With two meters:" if meters else "With no meter:", f"of_optimum is {result.score.of_optimum:.0%}")

print("The farms that save least:")
print(result.farms.nsmallest(3, "saving").round(1).to_string(index=False))

print("The feeder's fullest intervals:")
print(result.feeders.nlargest(3, "draw_kw")[["time", "cap_kw", "load_kw", "draw_kw"]].to_string(index=False))
