# Put this in /etc/prometheus, with alerts.yml, replicas.crt from any replica's folder, and the tokens.
global:
  scrape_interval: 30s
  evaluation_interval: 30s

alerting:
  alertmanagers: [{static_configs: [{targets: ["localhost:9093"]}]}]

rule_files:
  - alerts.yml

# One job for each replica, so that each is sent a token that no other takes: see docs/how-to/monitoring.md.
# Each tells of the whole cluster, so any one is enough for the alerts.
scrape_configs:
  - job_name: lowmere-a
    scheme: https
    tls_config: {ca_file: replicas.crt}
    authorization: {credentials_file: lowmere-a.token}
    static_configs: [{targets: [a.example:7403], labels: {job: lowmere}}]
  - job_name: lowmere-b
    scheme: https
    tls_config: {ca_file: replicas.crt}
    authorization: {credentials_file: lowmere-b.token}
    static_configs: [{targets: [b.example:7403], labels: {job: lowmere}}]
  - job_name: lowmere-c
    scheme: https
    tls_config: {ca_file: replicas.crt}
    authorization: {credentials_file: lowmere-c.token}
    static_configs: [{targets: [c.example:7403], labels: {job: lowmere}}]
