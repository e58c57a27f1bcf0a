# Scrapes every node directly. See docs/monitoring.md.
rule_files: [alerts.yaml]
scrape_configs:
  - job_name: tailwater
    scheme: https
    tls_config: { ca_file: /etc/prometheus/tailwater-ca.pem, server_name: localhost }
    authorization: { credentials_file: /etc/prometheus/tailwater.token }
    static_configs:
      - targets: ["10.0.0.1:4437", "10.0.0.2:4437", "10.0.0.3:4437"]
