"""The program at a feeder's substation: `lowmere meter`. Start at `program.py`.

It reads the feeder's draw through `sources/`, and sends it on through `lowmere.meter_link`. `joining.py` gets
it its certificate, and `commissioning.py` lets the installer check its sign and scale.
"""
