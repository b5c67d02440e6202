"""Files a made-up history as a cluster that had lived through it would have."""

from itertools import groupby
from pathlib import Path

from lowmere.store.archiver import runs_due, segment_of
from lowmere.store.segments import SegmentFolder, series_of


def archived(values: dict[str, bytes], disk: Path) -> dict[str, bytes]:
    """What is left for the store, once old records are in segments on one replica's disk."""
    values, folder = dict(values), SegmentFolder.on_disk(str(disk))
    for series, keys in groupby(sorted(values), series_of):
        for run in runs_due(series, list(keys)):
            segment, data = segment_of({key: values.pop(key) for key in run})
            folder.write(segment, data)
            values[segment.key] = b""
    return values
