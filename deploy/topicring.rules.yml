# Prometheus alerts for the operator of one or a few peers. Scrape /metrics as the job "topicring".
#
# Each alert is about something that this operator can mend. None uses topicring_ready or the
# topicring_ring_* metrics, because those change on every peer when others' machines fail.
groups:
  - name: topicring-peer
    rules:
      - alert: TopicringPeerDown
        expr: up{job="topicring"} == 0
        for: 5m
        labels:
          severity: critical
        annotations:
          summary: "{{ $labels.instance }} does not answer. See `journalctl -u topicring`."

      - alert: TopicringPeerRestarting
        expr: changes(process_start_time_seconds{job="topicring"}[30m]) >= 4
        labels:
          severity: critical
        annotations:
          summary: "{{ $labels.instance }} keeps restarting. See `journalctl -u topicring`."

      # A worker without a range may have links only to the other workers of its host.
      - alert: TopicringPeerIsolated
        expr: max without (worker) (topicring_connected_peers) == 0
        for: 10m
        labels:
          severity: critical
        annotations:
          summary: "{{ $labels.instance }} reaches no other peer. Run `topicring doctor`."

      # disk_failed ends at each retry that succeeds, so repeated failures count as one.
      - alert: TopicringPeerFault
        expr: >-
          topicring_fault{cause!~"slow_uplink|cpu_starved|logging|retired_key|disputed_range|disk_failed"} == 1
          or max_over_time(topicring_fault{cause="disk_failed"}[3m]) == 1
        for: 5m
        labels:
          severity: critical
        annotations:
          summary: "{{ $labels.instance }}: {{ $labels.cause }}. Run `topicring doctor`."

      # Every peer reports it, and it never ends without the administrator's grant.
      - alert: TopicringRangeDisputed
        expr: max(topicring_fault{cause="disputed_range"}) == 1
        labels:
          severity: critical
        annotations:
          summary: "Some keys have two histories, and are refused. Run `topicring status`."

      # The peer still serves. One handover reports its cause for 10 minutes, which is no alert.
      - alert: TopicringPeerDegraded
        expr: topicring_fault{cause=~"slow_uplink|cpu_starved|logging|retired_key"} == 1
        for: 15m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }}: {{ $labels.cause }}. Run `topicring doctor`."

      - alert: TopicringPeerOverloaded
        expr: avg_over_time(topicring_shed_ratio[5m]) > 0.05
        for: 10m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} sheds reads. Give it a whole core, or fewer clients."

      - alert: TopicringCertificateExpiring
        expr: topicring_certificate_expiry_timestamp_seconds - time() < 21 * 86400
        labels:
          severity: warning
        annotations:
          summary: "Renew the {{ $labels.certificate }} certificate of {{ $labels.instance }}."

      - alert: TopicringOpenFilesNearLimit
        expr: process_open_fds{job="topicring"} / process_max_fds > 0.8
        for: 10m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} is short of file descriptors. Raise LimitNOFILE."
