# An example. At HQ keep the first job; within a plant keep the other two.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - alerts.yml

scrape_configs:
  # kestrel token create prometheus --role viewer > hq.token
  - job_name: kestrel-hq
    scheme: https
    tls_config: {ca_file: ca.pem}
    authorization: {credentials_file: hq.token}
    static_configs:
      - targets: [hq1.example.com:7400, hq2.example.com:7400, hq3.example.com:7400]

  # kestrel token create p01-prometheus --role metrics --plant p01 > plant.token
  - job_name: kestrel-site
    scheme: https
    tls_config: {ca_file: ca.pem}
    authorization: {credentials_file: plant.token}
    static_configs:
      - targets: [site1.p01.example.com:7401, site2.p01.example.com:7401]

  - job_name: kestrel-node
    scheme: https
    # Every node's certificate has this one name, and none of its own.
    tls_config: {ca_file: ca.pem, server_name: node.kestrel.invalid}
    authorization: {credentials_file: plant.token}
    static_configs:
      - targets: [l01-n1.p01.example.com:7402, l01-n2.p01.example.com:7402]
