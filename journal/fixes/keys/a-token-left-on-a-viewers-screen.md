# A token that was typed once went on setting caps

Date: 2027-01-09. Area: keys. Test: `tests/page/test_cap_dialog.py`.

**How it showed.** An independent check of the pages typed an operator's token on a viewer's screen, and opened the dialog again.

**Cause.** The dialog replaced the login's token with the typed one.

**Fix.** A typed token lives only in its field, which is emptied by a change or by closing the dialog.

**Test.** `test_a_token_that_is_typed_into_the_dialog_makes_one_change_only` in `tests/page/test_cap_dialog.py`.
