# Run it with: promtool test rules deploy/alerts.test.yml
rule_files: [alerts.yml]
evaluation_interval: 15s
tests:
  - name: a well node raises nothing, and each of the others its own alert
    interval: 15s
    input_series:
      - { series: 'up{job="tidegate",instance="well"}', values: 1x8 }
      - { series: 'tidegate_healthy{job="tidegate",instance="well"}', values: 1x8 }
      - { series: 'tidegate_failed_stops_total{job="tidegate",instance="well"}', values: 0x8 }
      - { series: 'tidegate_failed_stops_total{instance="first"}', values: 0x3 1x4 }
      - { series: 'tidegate_trouble{instance="unscraped",name="stop_failed"}', values: _x7 1 1 }
      - { series: 'tidegate_gateways{instance="well",contact="heard"}', values: 8x8 }
      - { series: 'tidegate_gateways{instance="quay",contact="silent"}', values: 0x3 1x4 }
      - { series: 'tidegate_not_braked{instance="yard"}', values: 0x3 1x4 }
      - { series: 'tidegate_held{instance="well",name="restart"}', values: 0x8 }
      - { series: 'tidegate_held{instance="restarted",name="restart"}', values: 0x3 2x4 }
      - { series: 'tidegate_healthy{instance="ill"}', values: 1x3 0x4 }
      - { series: 'up{job="tidegate",instance="dead"}', values: 1x3 0x4 }
      - { series: 'tidegate_healthy{job="tidegate",instance="dead"}', values: 1x3 stale }
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples:
          - { labels: '{alertname="TidegateStopFailed",instance="first"}', value: 1 }
          - { labels: '{alertname="TidegateStopFailed",instance="unscraped"}', value: 1 }
          - { labels: '{alertname="TidegateCannotBrake",instance="quay"}', value: 1 }
          - { labels: '{alertname="TidegateCannotBrake",instance="yard"}', value: 1 }
          - { labels: '{alertname="TidegateHeld",instance="restarted"}', value: 1 }
          - { labels: '{alertname="TidegateNodeNotHealthy",instance="ill"}', value: 1 }
          - { labels: '{alertname="TidegateNodeUnknown",instance="dead"}', value: 1 }
  - name: no metrics at all is an alert
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples: [{ labels: '{alertname="TidegateNotWatched"}', value: 1 }]
