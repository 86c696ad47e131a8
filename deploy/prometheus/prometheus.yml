# Scrapes the three nodes of `kvfence up`. Use one job for each cluster, with a name that starts with kvfence.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: kvfence
    static_configs:
      - targets: ["127.0.0.1:7501", "127.0.0.1:7502", "127.0.0.1:7503"]

  # The inference servers, here two of `vllm serve`. Only their metrics show a disabled adapter or a client that
  # cannot reach the cluster. This job's name must not start with kvfence.
  - job_name: engines
    static_configs:
      - targets: ["127.0.0.1:8000", "127.0.0.1:8001"]
