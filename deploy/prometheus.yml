# A Prometheus configuration for the cluster in docs/OPERATIONS.md. Put alerts.yml, authority.pem and the token beside it.
global:
  scrape_interval: 15s

rule_files: [alerts.yml]

scrape_configs:
  - job_name: sennit
    scheme: https
    tls_config: { ca_file: authority.pem }
    authorization: { credentials_file: prometheus.token }
    static_configs:
      - targets: ["10.0.1.1:8400", "10.0.1.2:8400", "10.0.1.3:8400", "10.0.1.4:8400"]
      - targets: ["10.0.2.1:8400", "10.0.2.2:8400", "10.0.2.3:8400", "10.0.2.4:8400"]
      - targets: ["10.0.3.1:8400", "10.0.3.2:8400", "10.0.3.3:8400", "10.0.3.4:8400"]
