"""The program on a farm's computer. Start at `app.py`, which puts it together.

`round_client.py` takes part in rounds, and saves to `state_file.py` before it answers. `control_loop.py` runs
the battery through a driver, and records its readings in `database.py`. `status.py` and `summary.py` tell the
farmer. `joining.py`, `rotation.py` and `client/renewal.py` get the farm its keys and certificates.
"""
