groups:
  - name: becalm
    rules:
      - alert: BecalmNodeDown
        expr: up{job="becalm"} == 0
        for: 1m
        annotations:
          summary: "{{ $labels.node }} does not answer. One more failure may stop its shard."
      - alert: BecalmNodeNotReady
        expr: becalm_ready == 0
        for: 5m
        annotations:
          summary: "{{ $labels.node }} has not caught up, or cannot reach its peers. Run `becalm status`."
      - alert: BecalmRequestsFail
        expr: >-
          sum by (cluster) (rate(becalm_refused_total[5m]) + rate(becalm_unknown_total[5m]) + rate(becalm_requests_shed_total[5m]))
          > 0.01 * sum by (cluster) (rate(becalm_requests_total[5m]))
        for: 5m
        annotations:
          summary: "Over 1% of the requests to {{ $labels.cluster }} get 503 or 504."
