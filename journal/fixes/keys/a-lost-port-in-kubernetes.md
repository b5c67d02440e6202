# Adding a worker in Kubernetes lost a port

Date: 2027-01-10. Area: keys. Test: `tests/deployment/test_open_manifests.py`.

**Found by** an independent check of the code, by reading. Of a Service's TCP and UDP ports with one number, only one would survive a later apply.

**Cause.** A client-side apply merges ports by their numbers alone.

**Fix.** The guide applies on the server. No Kubernetes cluster was run.
