"""How one battery is run within its envelope: forecast, plan and real-time tracking. No I/O."""

from lowmere.compile_key import key_cache_by_contents

key_cache_by_contents()  # Here, since the control step is compiled from several files.
