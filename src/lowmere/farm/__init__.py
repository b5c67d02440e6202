"""The program on a farm's computer. Start at `program.py`, which puts it together.

`controller.py` takes part in rounds: it hears over `link/`, and saves to `disk.py` before it answers.
`live/` runs the battery through `drivers/`, and writes to `records/`. `status.py` and `account.py` tell
the farmer. `joining.py` and `renewal.py` get the farm its certificate.
"""
