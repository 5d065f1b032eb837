# Input of `promtool test rules`.
rule_files:
  - ../../deploy/topicring.rules.yml
evaluation_interval: 1m
tests:
  - name: an outage of other peers, even in this peer's group, raises no alert
    interval: 1m
    input_series:
      - {series: 'up{job="topicring", instance="a"}', values: 1x60}
      - {series: 'topicring_ready{instance="a"}', values: 0x60}
      - {series: 'topicring_ring_leaderless_ranges{instance="a"}', values: 3x60}
      - {series: 'topicring_ring_under_replicated_ranges{instance="a"}', values: 9x60}
      - {series: 'topicring_refused_links{instance="a"}', values: 2x60}
      - {series: 'topicring_connected_peers{instance="a"}', values: 12x60}
      - {series: 'topicring_connected_peers{instance="b", worker="b"}', values: 12x60}
      - {series: 'topicring_connected_peers{instance="b", worker="b+2"}', values: 0x60}
      - {series: 'topicring_certificate_expiry_timestamp_seconds{instance="a"}', values: 9000000x60}
    promql_expr_test:
      - {expr: "count_over_time(ALERTS[1h])", eval_time: 60m, exp_samples: []}

  - name: a restart, a short fault, one handover and a burst raise no alert
    interval: 1m
    input_series:
      - {series: 'up{job="topicring", instance="a"}', values: 1 0 0 1x57}
      - {series: 'process_start_time_seconds{job="topicring", instance="a"}', values: 1 _ _ 2x57}
      - {series: 'topicring_connected_peers{instance="a"}', values: 5 _ _ 0 5x56}
      - {series: 'topicring_fault{instance="a", cause="slow_disk"}', values: 1 1 1 stale}
      - {series: 'topicring_fault{instance="a", cause="cpu_starved"}', values: 1x12 stale}
      - {series: 'topicring_shed_ratio{instance="a"}', values: 0 0.9 0.9 0x57}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{alertstate="firing"}[1h])', eval_time: 60m, exp_samples: []}

  - name: a disk that fails every 2 minutes raises an alert, and one failure does not
    interval: 30s
    input_series:
      - series: 'topicring_fault{instance="a", cause="disk_failed"}'
        values: 1 stale _ _ 1 stale _ _ 1 stale _ _ 1 stale _ _ 1 stale
      - {series: 'topicring_fault{instance="b", cause="disk_failed"}', values: 1 1 stale}
    promql_expr_test:
      - expr: max by (alertname, instance) (max_over_time(ALERTS{alertstate="firing"}[1h]))
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="TopicringPeerFault", instance="a"}', value: 1}

  - name: each lasting fault of a peer raises its own alert
    interval: 1m
    input_series:
      - {series: 'up{job="topicring", instance="a"}', values: 0x20}
      - {series: 'up{job="other", instance="z"}', values: 0x20}
      - {series: 'process_start_time_seconds{job="topicring", instance="b"}', values: 0+60x20}
      - {series: 'topicring_connected_peers{instance="c"}', values: 0x20}
      - {series: 'topicring_fault{instance="d", cause="low_disk"}', values: 1x20}
      - {series: 'topicring_fault{instance="e", cause="slow_uplink"}', values: 1x20}
      - {series: 'topicring_fault{instance="i", cause="disputed_range"}', values: 1x20}
      - {series: 'topicring_fault{instance="j", cause="disputed_range"}', values: 1x20}
      - {series: 'topicring_shed_ratio{instance="f"}', values: 0.2x20}
      - {series: 'topicring_certificate_expiry_timestamp_seconds{instance="g"}', values: 864000x20}
      - {series: 'process_open_fds{job="topicring", instance="h"}', values: 900x20}
      - {series: 'process_max_fds{job="topicring", instance="h"}', values: 1024x20}
    promql_expr_test:
      - expr: sum by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="TopicringPeerDown", instance="a"}', value: 1}
          - {labels: '{alertname="TopicringPeerRestarting", instance="b"}', value: 1}
          - {labels: '{alertname="TopicringPeerIsolated", instance="c"}', value: 1}
          - {labels: '{alertname="TopicringPeerFault", instance="d"}', value: 1}
          - {labels: '{alertname="TopicringRangeDisputed"}', value: 1}
          - {labels: '{alertname="TopicringPeerDegraded", instance="e"}', value: 1}
          - {labels: '{alertname="TopicringPeerOverloaded", instance="f"}', value: 1}
          - {labels: '{alertname="TopicringCertificateExpiring", instance="g"}', value: 1}
          - {labels: '{alertname="TopicringOpenFilesNearLimit", instance="h"}', value: 1}
    alert_rule_test:
      - alertname: TopicringPeerFault
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: critical, instance: d, cause: low_disk}
            exp_annotations: {summary: "d: low_disk. Run `topicring doctor`."}
