# Put this in /etc/prometheus, with the mail password in smtp.password, and fill in your own addresses.
# Alertmanager can also reach most paging and chat services: add one to the receiver `on-call`.
global:
  smtp_smarthost: mail.example:587
  smtp_from: lowmere@coop.example
  smtp_auth_username: lowmere@coop.example
  smtp_auth_password_file: /etc/prometheus/smtp.password

route:
  receiver: on-call  # for all that is not known to be able to wait
  group_by: [alertname, kind]  # so that a fault on a hundred feeders is one message
  group_wait: 15s
  group_interval: 5m
  repeat_interval: 1h
  routes:
    - matchers: [severity = ticket]
      receiver: office
      group_wait: 10m
      group_interval: 4h
      repeat_interval: 24h

receivers:
  - name: on-call
    email_configs: [{to: on-call@coop.example, send_resolved: true}]
  - name: office
    email_configs: [{to: engineer@coop.example}]
