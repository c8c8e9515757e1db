# An example of how Prometheus watches a grid. Put in your hosts, and copy grid/ca.crt, grid/metrics.token and alerts.yml beside this file.
# The alert rules rely on the two job names, and on one Prometheus watching one grid.
global:
  scrape_interval: 30s
  evaluation_interval: 30s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: assay-coordinator
    scheme: https
    tls_config: { ca_file: ca.crt }
    authorization: { credentials_file: metrics.token }
    static_configs:
      - targets: [a.example.org:7400, b.example.org:7400, c.example.org:7400]

  - job_name: assay-notary
    scheme: https
    tls_config: { ca_file: ca.crt }
    authorization: { credentials_file: metrics.token }
    static_configs:
      - targets: [a.example.org:7401, b.example.org:7401, c.example.org:7401]
