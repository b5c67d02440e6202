# A token server that takes only HTTP Basic was never logged in to

Date: 2027-01-09. Area: keys. Test: `tests/openadr/test_version_3.py`.

**How it showed.** An independent check of the OpenADR client found it. No cap arrived, and the alarm blamed a secret that was right.

**Cause.** The secret went only in the form, as OpenADR 3 describes. OAuth 2 obliges a token server to take only HTTP Basic.

**Fix.** If the form is refused, the client asks the same address by HTTP Basic.

**Test.** `test_the_client_logs_in_to_a_token_server_that_takes_only_http_basic` in `tests/openadr/test_version_3.py`.

**Cost.** Such a server, or a wrong secret, takes two requests for each login.
