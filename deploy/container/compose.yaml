# Three replicas, from the folder that `lowmere init coop` wrote. See docs/how-to/containers.md.
# On a server of its own, start only that server's: docker compose up -d a
name: lowmere

x-replica: &replica
  image: ${LOWMERE_IMAGE:-lowmere}
  user: ${LOWMERE_UID:?set it to the id of the user who can read the co-op's folder}:0
  # Replicas limit strangers by address, so farms' addresses must reach them unchanged.
  network_mode: host
  restart: unless-stopped
  stop_grace_period: 20s # to hand its feeders over
  read_only: true
  tmpfs: [/tmp]
  cap_drop: [ALL]
  security_opt: ["no-new-privileges:true"]
  ulimits: {nofile: "${LOWMERE_OPEN_FILES:-1048576}"} # one for each farm

services:
  a:
    <<: *replica
    volumes: ["${LOWMERE_COOP:-./coop}/replicas/a:/keys:ro", "a-data:/data", "a-outside:/outside"]
  b:
    <<: *replica
    volumes: ["${LOWMERE_COOP:-./coop}/replicas/b:/keys:ro", "b-data:/data", "b-outside:/outside"]
  c:
    <<: *replica
    volumes: ["${LOWMERE_COOP:-./coop}/replicas/c:/keys:ro", "c-data:/data", "c-outside:/outside"]

volumes: {a-data: {}, b-data: {}, c-data: {}, a-outside: {}, b-outside: {}, c-outside: {}}
