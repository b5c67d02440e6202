# Put this in /etc/prometheus, with alerts.yml, replicas.crt from any replica's folder, and a viewer's token.
global:
  scrape_interval: 30s
  evaluation_interval: 30s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: lowmere
    scheme: https
    tls_config:
      ca_file: replicas.crt
    authorization:
      credentials_file: lowmere.token
    static_configs:
      # Every replica, as in operator.toml. Each tells of the whole cluster, so any one is enough for the alerts.
      - targets: [a.example:7403, b.example:7403, c.example:7403]
