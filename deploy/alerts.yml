# Prometheus rules for a Tidegate cluster. They expect one scrape job, named tidegate, with every node in it.
groups:
  - name: tidegate
    rules:
      # The trouble stands for a minute, so this needs no earlier scrape to compare with.
      - alert: TidegateStopFailed
        expr: tidegate_trouble{name=~"stop_.*"} == 1 or increase(tidegate_failed_stops_total[5m]) > 0
        labels: { severity: critical }
        annotations: { summary: "A stop failed. Run `tidegate explain --priority safety`." }
      - alert: TidegateCannotBrake
        expr: tidegate_gateways{contact=~"silent|deaf|hung"} > 0 or tidegate_not_braked > 0
        for: 15s
        labels: { severity: critical }
        annotations: { summary: "A machine cannot be braked, or has not had its stop. Run `tidegate status`." }
      - alert: TidegateHeld
        expr: tidegate_held > 0
        for: 15s
        labels: { severity: critical }
        annotations: { summary: "A shard waits for an operator. Check the yard, then run `tidegate release {{ $labels.name }}`." }
      - alert: TidegateNodeNotHealthy
        expr: tidegate_healthy == 0
        for: 15s
        labels: { severity: critical }
        annotations: { summary: "A node has a trouble, is not ready, or misses a peer. Run `tidegate status`." }
      - alert: TidegateNodeUnknown
        expr: up{job="tidegate"} unless on (job, instance) tidegate_healthy
        for: 15s
        labels: { severity: critical }
        annotations: { summary: "A node gives no metrics, so its stops are not being watched." }
      - alert: TidegateNotWatched
        expr: absent(up{job="tidegate"})
        for: 1m
        labels: { severity: critical }
        annotations: { summary: "No node is being scraped." }
