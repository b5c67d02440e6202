# Override any of these with -e.
extras: modbus,mqtt
packages: []  # more for pip to install, such as a driver of your own
soak_s: 120  # for which a new release runs before it is judged
tries: 60  # A first start compiles, which takes minutes on a small computer.
try_every_s: 10
tolerated: [fallback, history, limit, prices]  # parts of the status whose problems don't count against a release

# As in docs/deployment.md.
prefix: /opt/lowmere
releases: "{{ prefix }}-releases"
config: /var/lib/lowmere-farm/farm.toml
as_user: sudo -u lowmere  # Ansible's own `become_user` needs the package acl, which Debian may lack.
unit: lowmere-farm
systemctl: systemctl
status_command: "{{ as_user }} {{ prefix }}/bin/lowmere farm status {{ config }} --json"
