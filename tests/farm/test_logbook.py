from lowmere.farm.database import FarmDatabase

EXTRA = 3


def test_a_commit_syncs_the_removal_of_its_journal(tmp_path):
    """Only a real power cut shows the loss, so this pins the setting that prevents it."""
    with FarmDatabase(tmp_path)._open(write=True) as database:
        assert database.execute("PRAGMA synchronous").fetchone() == (EXTRA,)
