# Example alert rules for Prometheus. The controller has already traced each fault to its cause, so most of them pass its
# alarms on. Scrape every controller each 5 s, under the job name "corvane".
groups:
  - name: corvane
    rules:
      - alert: ShowFailing
        expr: corvane_alarm{severity="failing"}
        labels: { severity: critical }
        annotations: { summary: "It can be heard: {{ $labels.key }}" }

      - alert: ShowUnprotected
        expr: corvane_alarm{severity="unprotected"}
        labels: { severity: error }
        annotations: { summary: "One more fault would be heard: {{ $labels.key }}" }

      - alert: ShowWarning
        expr: corvane_alarm{severity="warning"}
        for: 30s
        labels: { severity: warning }
        annotations: { summary: "Something in reserve is going: {{ $labels.key }}" }

      - alert: RouteHadGaps
        expr: sum by (receiver) (increase(corvane_route_gap_packets_total[1m])) > 0
        labels: { severity: error }
        annotations: { summary: "{{ $labels.receiver }} missed packets in the last minute" }

      - alert: LinkNearlyFull
        expr: corvane_link_load_ratio > 0.8
        for: 1m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.link }} is {{ $value | humanizePercentage }} full going {{ $labels.direction }}" }

      # The show plays on without a controller, but nobody is watching it.
      - alert: NobodyWatching
        expr: absent(corvane_controller_leading == 1 and corvane_survey_age_seconds < 5)
        for: 15s
        labels: { severity: critical }
        annotations: { summary: "No controller leads, so no other alert can fire" }
