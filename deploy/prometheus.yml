# Scrapes every node with an auditor's token: `moefed account add prometheus --role auditor`.
rule_files:
  - alerts.yml

scrape_configs:
  - job_name: moefed
    scheme: https
    scrape_interval: 15s
    authorization:
      credentials_file: /etc/prometheus/moefed-token
    tls_config:
      ca_file: /etc/prometheus/moefed-ca.pem
      # The host of public_address, which every node's certificate names. Without a public_address, remove this key.
      server_name: moefed.meridale.example
    static_configs:
      - targets:
          - node-0.meridale.example:7443
          - node-1.meridale.example:7443
          - node-2.meridale.example:7443
          - node-3.meridale.example:7443
          - node-4.meridale.example:7443
          - node-5.meridale.example:7443
