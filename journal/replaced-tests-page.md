# Tests changed with the operator's page

| test | change | why |
|---|---|---|
| `page/conftest.py` | A page may ask only replicas whose page it has shown, and others for `/readyz` on loopback. It had to ask exactly one address | The page now moves to another replica |
| `test_the_page_says_when_its_replica_is_silent_or_has_no_quorum` | All replicas are paused, where one was | With one paused the page now moves, which a new test checks, with the same banner |
| `hostile/api.py` | The API's notes are off | These tests pause the n-th transaction, and one of the notes' could be it |
