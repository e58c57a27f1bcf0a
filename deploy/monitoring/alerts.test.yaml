# Run with `promtool test rules alerts.test.yaml`.
rule_files: [alerts.yaml]
tests:
  - name: a critical alert fires while any group lacks a leader, also after the last node has stopped
    interval: 1m
    input_series:
      - { series: 'up{job="tailwater", instance="1"}', values: 1x10 0x10 }
      - { series: 'up{job="tailwater", instance="2"}', values: 1x4 0x16 }
      - { series: 'tailwater_groups{job="tailwater", instance="1"}', values: 48x10 stale }
      - { series: 'tailwater_leaders{job="tailwater", instance="1"}', values: 48x7 0x2 stale }
    promql_expr_test:
      - expr: count(ALERTS{severity="critical"})
        eval_time: 7m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{severity="critical", alertstate="firing"})
        eval_time: 10m
        exp_samples: [{ labels: '{alertname="TailwaterGroupsWithoutLeader"}', value: 1 }]
      - expr: count by (alertname) (ALERTS{severity="critical", alertstate="firing"})
        eval_time: 20m
        exp_samples: [{ labels: '{alertname="TailwaterAllNodesDown"}', value: 1 }]
  - name: it also fires once service discovery has removed all nodes
    interval: 1m
    input_series:
      - { series: 'up{job="tailwater", instance="1"}', values: 1x4 stale }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{severity="critical", alertstate="firing"})
        eval_time: 10m
        exp_samples: [{ labels: '{alertname="TailwaterAllNodesDown"}', value: 1 }]
