# A confirmation could lock the operator out of a rebuilt cluster

Date: 2027-01-05. Area: keys. Test: `tests/deployment/test_revoked_keys.py`.

**How it showed.** By reading the runbook. If every disk is lost before a new backup is taken, the earlier one is restored with `--force`. Its logins are from before the confirmation, which had
written over the operator's token; and the safe copy was to be brought up to date. The operator could not log in.
Found by an independent check.

**Cause.** Nothing kept the old token.

**Fix.** It is kept in `operator.toml.before-NUMBER`. The runbook and the refusal of such a backup say so.

**Test.** `tests/deployment/test_revoked_keys.py`.

**Cost.** None: that token opens nothing while the confirmation stands.
