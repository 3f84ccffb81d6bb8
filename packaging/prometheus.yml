# An example for Prometheus. Keep the jobs of the parts that you watch, under these names.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files: [alerts.yml]

scrape_configs:
  # List every validator, so that the loss of your own is not taken for the cluster's.
  - job_name: pledger-validator
    scheme: https
    tls_config:
      ca_file: validators.pem # The `authority` of each validator.json, one after another.
      server_name: localhost
    static_configs:
      - targets: [a.example:7443, b.example:7443, c.example:7443]

  - job_name: pledger-relay
    static_configs:
      - targets: [127.0.0.1:7501]

  # List each member of a group, and not the proxy in front of them.
  - job_name: pledger-wallet
    scheme: https
    tls_config:
      ca_file: wallet-authority.pem # The wallet's authority.pem.
    authorization:
      credentials_file: wallet-token # The token of a clerk that has no roles.
    static_configs:
      - targets: [wallet.example:8443]

  - job_name: pledger-host
    static_configs:
      - targets: [127.0.0.1:8444]

  - job_name: pledger-archive
    static_configs:
      - targets: [127.0.0.1:7701]
