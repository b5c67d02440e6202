# The farmer's page, and updates in waves

Date: 2027-01-08. Area: pages.

## The problem

A farmer had a terminal command in UTC with no currency, and no safe way to fill the battery before a storm. The co-op had no way to update its controllers.

## The page

No losing option was built, so none has figures.

| question | options | chosen, and why |
|---|---|---|
| Where it runs | A second process; the controller | The controller, which has aiohttp loaded. It is off until `farm page`, since it is a farm's only port |
| How it is drawn | Scripts and an API; HTML from the server | HTML. It needs no library, and its policy can forbid all scripts |
| The password | Chosen, with a slow hash and a lockout; random | Random, 79 bits. A slow hash would let any visitor use the controller's processor |
| Connections | aiohttp's server; our own accept loop | Our own, with 32 at a time for 20 s each. Otherwise visitors could take the file descriptors that a save needs |
| Keep full | Raise the backup to 100%; change the plan's targets | The targets. A backup binds even against the feeder's call for discharge, and the check would not know of it. Targets pass through every bound |
| Its bids | The top price; unchanged | Unchanged. The lowest step already asks for spare room, and a switch that outbids neighbours would be left on |

The first server hung up on everyone: under uvloop, a TLS connection is handed over before its handler knows the transport. The first
screenshot at 360 px broke "Statement" in two, which no assertion saw.

## Updates

Each release has its own environment behind a link, so a failed install never touches the running one. Installing in place would need the
package index for a rollback. Data is never rolled back, since an old disk could undo an acknowledged version (P4).

The first playbook passed two of three bad releases: in Ansible, `failed_when: false` also hides an `until` that has run out of tries.
The condition is now in `failed_when`.

One run by hand updated a real, running controller to a real wheel, with a script for systemd, and passed its health check.
Its status showed a bug, now fixed: a farm with a hybrid inverter was still asked whether it had panels.
