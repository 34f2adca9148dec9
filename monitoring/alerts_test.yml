# promtool test rules monitoring/alerts_test.yml
#
# Each case lists all of the alerts that fire, so it also shows that no other does. There are four samples to the minute.
rule_files: [alerts.yml]
evaluation_interval: 15s

tests:
  - name: "a healthy fleet"
    interval: 15s
    input_series:
      - {series: 'up{job="kestrel-hq",instance="hq1"}', values: '1x200'}
      - {series: 'kestrel_fleet_plants{instance="hq1"}', values: '2x200'}
      - {series: 'kestrel_hq_has_majority{instance="hq1"}', values: '1x200'}
      - {series: 'kestrel_hq_replicas_silent{instance="hq1"}', values: '0x200'}
      - {series: 'kestrel_plant_silent{plant="p01"}', values: '0x200'}
      - {series: 'kestrel_plant_agents_reporting{plant="p01"}', values: '2x200'}
      - {series: 'kestrel_plant_nodes{plant="p01",state="unknown"}', values: '0x200'}
      - {series: 'kestrel_plant_nodes{plant="p01",state="maintenance"}', values: '3x200'}
      - {series: 'kestrel_rollout_blockers{version="v2"}', values: '9x40 0x160'}
      - {series: 'kestrel_clock_seconds{instance="hq1"}', values: '1+15x200'}
      - {series: 'kestrel_disk_free_bytes{instance="hq1"}', values: '50000000000x200'}
      - {series: 'kestrel_certificate_expiry_timestamp_seconds{instance="hq1"}', values: '30000000x200'}
    promql_expr_test:
      - expr: ALERTS{alertstate="firing"}
        eval_time: 45m
        exp_samples: []

  - name: "nothing is scraped"
    interval: 15s
    input_series:
      - {series: 'up{job="other"}', values: '1x40'}
    promql_expr_test:
      - expr: ALERTS{alertstate="firing"}
        eval_time: 4m
        exp_samples: []
      - expr: ALERTS{alertstate="firing"}
        eval_time: 6m
        exp_samples:
          - {value: 1, labels: 'ALERTS{alertname="KestrelNotScraped",alertstate="firing",severity="critical"}'}

  - name: "HQ loses its majority"
    interval: 15s
    input_series:
      - {series: 'up{job="kestrel-hq",instance="hq1"}', values: '1x40'}
      - {series: 'kestrel_fleet_plants{instance="hq1"}', values: '2x4 stale'}
      - {series: 'kestrel_hq_has_majority{instance="hq1"}', values: '1x4 0x36'}
    promql_expr_test:
      - expr: ALERTS{alertstate="firing"}
        eval_time: 2m
        exp_samples: []
      - expr: ALERTS{alertstate="firing"}
        eval_time: 2m30s
        exp_samples:
          - {value: 1, labels: 'ALERTS{alertname="KestrelHQNoMajority",alertstate="firing",severity="critical"}'}
      - expr: ALERTS{alertstate="firing"}
        eval_time: 4m
        exp_samples:
          - {value: 1, labels: 'ALERTS{alertname="KestrelHQNoMajority",alertstate="firing",severity="critical"}'}
          - {value: 1, labels: 'ALERTS{alertname="KestrelHQReplicaMissing",alertstate="firing",severity="warning"}'}

  - name: "a replica is down"
    interval: 15s
    input_series:
      - {series: 'up{job="kestrel-hq",instance="hq1"}', values: '1x200'}
      - {series: 'kestrel_fleet_plants{instance="hq1"}', values: '2x200'}
      - {series: 'up{job="kestrel-hq",instance="hq2"}', values: '0x40'}
    promql_expr_test:
      - expr: ALERTS{alertstate="firing"}
        eval_time: 1m
        exp_samples: []
      - expr: ALERTS{alertstate="firing"}
        eval_time: 3m
        exp_samples:
          - {value: 1, labels: 'ALERTS{alertname="KestrelHQReplicaMissing",alertstate="firing",severity="warning"}'}

  - name: "a replica that nobody scrapes is silent"
    interval: 15s
    input_series:
      - {series: 'up{job="kestrel-hq",instance="hq1"}', values: '1x200'}
      - {series: 'kestrel_fleet_plants{instance="hq1"}', values: '2x200'}
      - {series: 'kestrel_hq_replicas_silent{instance="hq1"}', values: '1x40'}
    promql_expr_test:
      - expr: ALERTS{alertstate="firing"}
        eval_time: 3m
        exp_samples:
          - {value: 1, labels: 'ALERTS{alertname="KestrelHQReplicaMissing",alertstate="firing",severity="warning"}'}

  - name: "a new leader that has heard nobody yet raises nothing"
    interval: 15s
    input_series:
      - {series: 'up{job="kestrel-hq",instance="hq1"}', values: '1x200'}
      - {series: 'kestrel_fleet_plants{instance="hq1"}', values: '2x200'}
      - {series: 'kestrel_plant_silent{instance="hq2",plant="p01"}', values: '_x8 1 0x30'}
      - {series: 'kestrel_plant_agents_reporting{instance="hq2",plant="p01"}', values: '_x8 1 2x30'}
      - {series: 'kestrel_plant_nodes{instance="hq2",plant="p01",state="unknown"}', values: '_x8 120 0x30'}
      - {series: 'kestrel_rollback_unconfirmed_nodes{instance="hq2",version="v2"}', values: '_x8 120 0x30'}
      - {series: 'kestrel_rollback_age_seconds{instance="hq2",version="v2"}', values: '_x8 9000+15x30'}
    promql_expr_test:
      - expr: ALERTS{alertstate="firing"}
        eval_time: 2m
        exp_samples: []
      - expr: ALERTS{alertstate="firing"}
        eval_time: 2m45s
        exp_samples: []
      - expr: ALERTS{alertstate="firing"}
        eval_time: 4m15s
        exp_samples: []

  - name: "a silent plant stays silent through an election, and stands for its nodes"
    interval: 15s
    input_series:
      - {series: 'up{job="kestrel-hq",instance="hq1"}', values: '1x200'}
      - {series: 'kestrel_fleet_plants{instance="hq1"}', values: '2x200'}
      - {series: 'kestrel_plant_silent{instance="hq1",plant="p01"}', values: '1x11 stale'}
      - {series: 'kestrel_plant_silent{instance="hq2",plant="p01"}', values: '_x14 1x10 0x20'}
      - {series: 'kestrel_plant_agents_reporting{plant="p01"}', values: '0x24 2x20'}
      - {series: 'kestrel_plant_nodes{plant="p01",state="unknown"}', values: '120x24 0x20'}
    promql_expr_test:
      - expr: ALERTS{alertstate="firing"}
        eval_time: 1m
        exp_samples: []
      - expr: ALERTS{alertstate="firing"}
        eval_time: 2m30s
        exp_samples:
          - {value: 1, labels: 'ALERTS{alertname="KestrelPlantSilent",alertstate="firing",severity="critical",plant="p01"}'}
      - expr: ALERTS{alertstate="firing"}
        eval_time: 3m15s
        exp_samples:
          - {value: 1, labels: 'ALERTS{alertname="KestrelPlantSilent",alertstate="firing",severity="critical",plant="p01"}'}
      - expr: ALERTS{alertstate="firing"}
        eval_time: 4m
        exp_samples:
          - {value: 1, labels: 'ALERTS{alertname="KestrelPlantSilent",alertstate="firing",severity="critical",plant="p01"}'}
      - expr: ALERTS{alertstate="firing"}
        eval_time: 8m
        exp_samples: []

  - name: "an agent and some nodes are missing"
    interval: 15s
    input_series:
      - {series: 'up{job="kestrel-hq",instance="hq1"}', values: '1x200'}
      - {series: 'kestrel_fleet_plants{instance="hq1"}', values: '2x200'}
      - {series: 'kestrel_plant_silent{plant="p01"}', values: '0x40'}
      - {series: 'kestrel_plant_agents_reporting{plant="p01"}', values: '1x40'}
      - {series: 'kestrel_plant_nodes{plant="p01",state="unknown"}', values: '2x40'}
    promql_expr_test:
      - expr: ALERTS{alertstate="firing"}
        eval_time: 6m
        exp_samples:
          - {value: 1, labels: 'ALERTS{alertname="KestrelAgentMissing",alertstate="firing",severity="warning",plant="p01"}'}
          - {value: 1, labels: 'ALERTS{alertname="KestrelNodesUnknown",alertstate="firing",severity="warning",plant="p01"}'}

  - name: "a rollout is blocked through an election"
    interval: 15s
    input_series:
      - {series: 'up{job="kestrel-hq",instance="hq1"}', values: '1x200'}
      - {series: 'kestrel_fleet_plants{instance="hq1"}', values: '2x200'}
      - {series: 'kestrel_rollout_blockers{instance="hq1",version="v2"}', values: '3x60 stale'}
      - {series: 'kestrel_rollout_blockers{instance="hq2",version="v2"}', values: '_x62 3x100'}
    promql_expr_test:
      - expr: ALERTS{alertstate="firing"}
        eval_time: 29m
        exp_samples: []
      - expr: ALERTS{alertstate="firing"}
        eval_time: 31m
        exp_samples:
          - {value: 1, labels: 'ALERTS{alertname="KestrelRolloutBlocked",alertstate="firing",severity="warning",version="v2"}'}

  - name: "a wave takes a day, unless it is paused"
    interval: 15s
    input_series:
      - {series: 'up{job="kestrel-hq",instance="hq1"}', values: '1x200'}
      - {series: 'kestrel_fleet_plants{instance="hq1"}', values: '2x200'}
      - {series: 'kestrel_rollout_wave_age_seconds{version="v2"}', values: '86300+15x40'}
      - {series: 'kestrel_rollout_paused{version="v2"}', values: '0x40'}
      - {series: 'kestrel_rollout_wave_age_seconds{version="v3"}', values: '86300+15x40'}
      - {series: 'kestrel_rollout_paused{version="v3"}', values: '1x40'}
    promql_expr_test:
      - expr: ALERTS{alertstate="firing"}
        eval_time: 1m
        exp_samples: []
      - expr: ALERTS{alertstate="firing"}
        eval_time: 3m
        exp_samples:
          - {value: 1, labels: 'ALERTS{alertname="KestrelRolloutSlow",alertstate="firing",severity="warning",version="v2"}'}

  - name: "a rollback is confirmed in time"
    interval: 15s
    input_series:
      - {series: 'up{job="kestrel-hq",instance="hq1"}', values: '1x200'}
      - {series: 'kestrel_fleet_plants{instance="hq1"}', values: '2x200'}
      - {series: 'kestrel_rollback_age_seconds{version="v2"}', values: '0+15x300'}
      - {series: 'kestrel_rollback_unconfirmed_nodes{version="v2"}', values: '3000x15 0x285'}
      - {series: 'kestrel_rollback_refused_lines{version="v2"}', values: '0x300'}
    promql_expr_test:
      - expr: ALERTS{alertstate="firing"}
        eval_time: 0m
        exp_samples:
          - {value: 1, labels: 'ALERTS{alertname="KestrelRolledBack",alertstate="firing",severity="warning",version="v2"}'}
      - expr: ALERTS{alertstate="firing"}
        eval_time: 6m
        exp_samples:
          - {value: 1, labels: 'ALERTS{alertname="KestrelRolledBack",alertstate="firing",severity="warning",version="v2"}'}

  - name: "a rollback is not confirmed in five minutes"
    interval: 15s
    input_series:
      - {series: 'up{job="kestrel-hq",instance="hq1"}', values: '1x200'}
      - {series: 'kestrel_fleet_plants{instance="hq1"}', values: '2x200'}
      - {series: 'kestrel_rollback_age_seconds{version="v2"}', values: '0+15x40'}
      - {series: 'kestrel_rollback_unconfirmed_nodes{version="v2"}', values: '4x40'}
    promql_expr_test:
      - expr: ALERTS{alertstate="firing"}
        eval_time: 4m45s
        exp_samples:
          - {value: 1, labels: 'ALERTS{alertname="KestrelRolledBack",alertstate="firing",severity="warning",version="v2"}'}
      - expr: ALERTS{alertstate="firing"}
        eval_time: 5m
        exp_samples:
          - {value: 1, labels: 'ALERTS{alertname="KestrelRolledBack",alertstate="firing",severity="warning",version="v2"}'}
          - {value: 1, labels: 'ALERTS{alertname="KestrelRollbackUnconfirmed",alertstate="firing",severity="critical",version="v2"}'}

  - name: "lines that a rollback cannot move alert at once"
    interval: 15s
    input_series:
      - {series: 'up{job="kestrel-hq",instance="hq1"}', values: '1x200'}
      - {series: 'kestrel_fleet_plants{instance="hq1"}', values: '2x200'}
      - {series: 'kestrel_rollback_refused_lines{version="v2"}', values: '2x40'}
      - {series: 'kestrel_plant_lines_held{plant="p01"}', values: '1x40'}
      - {series: 'kestrel_plant_lines_refused{plant="p02"}', values: '1x40'}
    promql_expr_test:
      - expr: ALERTS{alertstate="firing"}
        eval_time: 0m
        exp_samples:
          - {value: 1, labels: 'ALERTS{alertname="KestrelRollbackRefused",alertstate="firing",severity="critical",version="v2"}'}
          - {value: 1, labels: 'ALERTS{alertname="KestrelLineHeld",alertstate="firing",severity="critical",plant="p01"}'}
      - expr: ALERTS{alertstate="firing"}
        eval_time: 3m
        exp_samples:
          - {value: 1, labels: 'ALERTS{alertname="KestrelRollbackRefused",alertstate="firing",severity="critical",version="v2"}'}
          - {value: 1, labels: 'ALERTS{alertname="KestrelLineHeld",alertstate="firing",severity="critical",plant="p01"}'}
          - {value: 1, labels: 'ALERTS{alertname="KestrelLineRefused",alertstate="firing",severity="warning",plant="p02"}'}

  - name: "plants act by themselves"
    interval: 15s
    input_series:
      - {series: 'up{job="kestrel-hq",instance="hq1"}', values: '1x200'}
      - {series: 'kestrel_fleet_plants{instance="hq1"}', values: '2x200'}
      - {series: 'kestrel_plant_local_rollback{plant="p01",version="v2"}', values: '1x8'}
      - {series: 'kestrel_hold_age_seconds{scope="p02",version="v2"}', values: '0+15x8'}
      - {series: 'kestrel_hold_age_seconds{scope="p03",version="v2"}', values: '86400+15x8'}
      - {series: 'kestrel_hold_needs_person{scope="p03",version="v2"}', values: '1x8'}
    promql_expr_test:
      - expr: ALERTS{alertstate="firing"}
        eval_time: 1m
        exp_samples:
          - {value: 1, labels: 'ALERTS{alertname="KestrelLocalRollback",alertstate="firing",severity="critical",plant="p01",version="v2"}'}
          - {value: 1, labels: 'ALERTS{alertname="KestrelVersionHeld",alertstate="firing",severity="warning",scope="p02",version="v2"}'}
          - {value: 1, labels: 'ALERTS{alertname="KestrelVersionHeld",alertstate="firing",severity="warning",scope="p03",version="v2"}'}
          - {value: 1, labels: 'ALERTS{alertname="KestrelHoldUndecided",alertstate="firing",severity="critical",scope="p03",version="v2"}'}

  - name: "only defects are labelled"
    interval: 15s
    input_series:
      - {series: 'up{job="kestrel-hq",instance="hq1"}', values: '1x200'}
      - {series: 'kestrel_fleet_plants{instance="hq1"}', values: '2x200'}
      - {series: 'kestrel_rollout_label_faults{version="v2"}', values: '1x60'}
    promql_expr_test:
      - expr: ALERTS{alertstate="firing"}
        eval_time: 9m
        exp_samples: []
      - expr: ALERTS{alertstate="firing"}
        eval_time: 11m
        exp_samples:
          - {value: 1, labels: 'ALERTS{alertname="KestrelOnlyDefectsLabelled",alertstate="firing",severity="warning",version="v2"}'}

  - name: "loads, disks, clocks and renewals fail in plants"
    interval: 15s
    input_series:
      - {series: 'up{job="kestrel-hq",instance="hq1"}', values: '1x200'}
      - {series: 'kestrel_fleet_plants{instance="hq1"}', values: '2x200'}
      - {series: 'kestrel_plant_nodes_hindered{plant="p01",cause="load_failed"}', values: '2x60'}
      - {series: 'kestrel_plant_nodes_hindered{plant="p02",cause="disk_full"}', values: '1x60'}
      - {series: 'kestrel_plant_nodes_hindered{plant="p04",cause="downloading"}', values: '90x60'}
      - {series: 'kestrel_agent_disk_full{plant="p03",agent="1"}', values: '1x60'}
      - {series: 'kestrel_agent_clock_skew_seconds{plant="p01",agent="2"}', values: '-90x60'}
      - {series: 'kestrel_agent_certificate_expiry_timestamp_seconds{plant="p02",agent="1"}', values: '864000x60'}
    promql_expr_test:
      - expr: ALERTS{alertstate="firing"}
        eval_time: 11m
        exp_samples:
          - {value: 1, labels: 'ALERTS{alertname="KestrelLoadFailing",alertstate="firing",severity="warning",plant="p01"}'}
          - {value: 1, labels: 'ALERTS{alertname="KestrelPlantDiskTrouble",alertstate="firing",severity="warning",plant="p02"}'}
          - {value: 1, labels: 'ALERTS{alertname="KestrelPlantDiskTrouble",alertstate="firing",severity="warning",plant="p03"}'}
          - {value: 1, labels: 'ALERTS{alertname="KestrelAgentCertificateExpiring",alertstate="firing",severity="warning",plant="p02",agent="1"}'}
          - {value: 1, labels: 'ALERTS{alertname="KestrelPlantClockSkew",alertstate="firing",severity="warning",plant="p01",agent="2"}'}

  - name: "HQ lacks a model, and a webhook fails"
    interval: 15s
    input_series:
      - {series: 'up{job="kestrel-hq",instance="hq1"}', values: '1x200'}
      - {series: 'kestrel_fleet_plants{instance="hq1"}', values: '2x200'}
      - {series: 'kestrel_hq_models_missing{instance="hq1"}', values: '1x200'}
      - {series: 'kestrel_webhook_failing{webhook="chat"}', values: '1x200'}
    promql_expr_test:
      - expr: ALERTS{alertstate="firing"}
        eval_time: 9m
        exp_samples: []
      - expr: ALERTS{alertstate="firing"}
        eval_time: 31m
        exp_samples:
          - {value: 1, labels: 'ALERTS{alertname="KestrelHQModelMissing",alertstate="firing",severity="warning",instance="hq1"}'}
          - {value: 1, labels: 'ALERTS{alertname="KestrelWebhookFailing",alertstate="firing",severity="warning",webhook="chat"}'}

  - name: "machines are in trouble"
    interval: 15s
    input_series:
      - {series: 'up{job="kestrel-hq",instance="hq1"}', values: '1x200'}
      - {series: 'kestrel_fleet_plants{instance="hq1"}', values: '2x200'}
      - {series: 'kestrel_certificate_expiry_timestamp_seconds{instance="a"}', values: '864000x60'}
      - {series: 'kestrel_disk_free_bytes{instance="b"}', values: '1000000000x60'}
      - {series: 'kestrel_disk_write_failing{instance="c"}', values: '1x60'}
      - {series: 'kestrel_clock_seconds{instance="d"}', values: '120+15x60'}
      - {series: 'kestrel_log_lines_dropped_total{instance="e"}', values: '0x20 7x40'}
    promql_expr_test:
      - expr: ALERTS{alertstate="firing"}
        eval_time: 11m
        exp_samples:
          - {value: 1, labels: 'ALERTS{alertname="KestrelCertificateExpiring",alertstate="firing",severity="warning",instance="a"}'}
          - {value: 1, labels: 'ALERTS{alertname="KestrelDiskTrouble",alertstate="firing",severity="warning",instance="b"}'}
          - {value: 1, labels: 'ALERTS{alertname="KestrelDiskTrouble",alertstate="firing",severity="warning",instance="c"}'}
          - {value: 1, labels: 'ALERTS{alertname="KestrelClockSkew",alertstate="firing",severity="warning",instance="d"}'}
          - {value: 1, labels: 'ALERTS{alertname="KestrelLogsDropped",alertstate="firing",severity="warning",instance="e"}'}

  - name: "a plant's own Prometheus misses no HQ, and sees its lines"
    interval: 15s
    input_series:
      - {series: 'up{job="kestrel-site",instance="s1"}', values: '1x200'}
      - {series: 'up{job="kestrel-node",instance="n2"}', values: '0x60'}
      - {series: 'kestrel_site_hq_connected{instance="s1"}', values: '0x60'}
      - {series: 'kestrel_site_line_nodes_serving{instance="s1",line="p01/l01"}', values: '0x60'}
      - {series: 'kestrel_site_line_nodes_serving{instance="s1",line="p01/l02"}', values: '0x60'}
      - {series: 'kestrel_site_line_nodes_serving{instance="s2",line="p01/l02"}', values: '2x60'}
      - {series: 'kestrel_node_verdict_seconds_bucket{instance="n1",le="0.08"}', values: '0+90x60'}
      - {series: 'kestrel_node_verdict_seconds_count{instance="n1"}', values: '0+100x60'}
      - {series: 'kestrel_node_verdict_seconds_bucket{instance="idle",le="0.08"}', values: '5x60'}
      - {series: 'kestrel_node_verdict_seconds_count{instance="idle"}', values: '9x60'}
    promql_expr_test:
      - expr: ALERTS{alertstate="firing"}
        eval_time: 7m
        exp_samples:
          - {value: 1, labels: 'ALERTS{alertname="KestrelMachineDown",alertstate="firing",severity="warning",job="kestrel-node",instance="n2"}'}
          - {value: 1, labels: 'ALERTS{alertname="KestrelAgentCutOff",alertstate="firing",severity="warning",instance="s1"}'}
          - {value: 1, labels: 'ALERTS{alertname="KestrelLineNotServing",alertstate="firing",severity="critical",line="p01/l01"}'}
          - {value: 1, labels: 'ALERTS{alertname="KestrelVerdictsSlow",alertstate="firing",severity="warning",instance="n1"}'}

  - name: "parts get no verdicts"
    interval: 15s
    input_series:
      - {series: 'up{job="kestrel-hq",instance="hq1"}', values: '1x200'}
      - {series: 'kestrel_fleet_plants{instance="hq1"}', values: '2x200'}
      - {series: 'kestrel_line_without_verdicts{plant="p01",line="p01/l01",state="stalled"}', values: '_x4 1x20'}
    promql_expr_test:
      - expr: ALERTS{alertstate="firing"}
        eval_time: 45s
        exp_samples: []
      - expr: ALERTS{alertstate="firing"}
        eval_time: 1m
        exp_samples:
          - {value: 1, labels: 'ALERTS{alertname="KestrelLineStalled",alertstate="firing",severity="critical",plant="p01",line="p01/l01"}'}

  - name: "a line restarts, and later dies"
    interval: 15s
    input_series:
      - {series: 'up{job="kestrel-hq",instance="hq1"}', values: '1x200'}
      - {series: 'kestrel_fleet_plants{instance="hq1"}', values: '2x200'}
      - {series: 'kestrel_line_without_verdicts{plant="p01",line="p01/l01",state="stopped"}', values: '1 stale _x10 1x20'}
    promql_expr_test:
      - expr: ALERTS{alertstate="firing"}
        eval_time: 45s
        exp_samples: []
      - expr: ALERTS{alertstate="firing"}
        eval_time: 3m30s
        exp_samples:
          - {value: 1, labels: 'ALERTS{alertname="KestrelLineStopped",alertstate="firing",severity="critical",plant="p01",line="p01/l01"}'}

  - name: "a disk is cloned, nodes run unlisted, and a model fails on parts"
    interval: 15s
    input_series:
      - {series: 'up{job="kestrel-hq",instance="hq1"}', values: '1x200'}
      - {series: 'kestrel_fleet_plants{instance="hq1"}', values: '2x200'}
      - {series: 'kestrel_machine_cloned{name="p01/l01/n1"}', values: '1x40'}
      - {series: 'kestrel_plant_nodes_unlisted{plant="p02"}', values: '2x40'}
      - {series: 'kestrel_plant_nodes_hindered{plant="p01",cause="fails_on_parts"}', values: '1x40'}
    promql_expr_test:
      - expr: ALERTS{alertstate="firing"}
        eval_time: 6m
        exp_samples:
          - {value: 1, labels: 'ALERTS{alertname="KestrelMachineCloned",alertstate="firing",severity="critical",name="p01/l01/n1"}'}
          - {value: 1, labels: 'ALERTS{alertname="KestrelNodesUnlisted",alertstate="firing",severity="warning",plant="p02"}'}
          - {value: 1, labels: 'ALERTS{alertname="KestrelModelFailsOnParts",alertstate="firing",severity="warning",plant="p01"}'}

  - name: "backups have stopped"
    interval: 15s
    input_series:
      - {series: 'up{job="kestrel-hq",instance="hq1"}', values: '1x300'}
      - {series: 'kestrel_fleet_plants{instance="hq1"}', values: '2x300'}
      - {series: 'kestrel_hq_backup_age_seconds{instance="hq1"}', values: '200000+15x300'}
    promql_expr_test:
      - expr: ALERTS{alertstate="firing"}
        eval_time: 65m
        exp_samples:
          - {value: 1, labels: 'ALERTS{alertname="KestrelBackupOld",alertstate="firing",severity="warning"}'}

  - name: "a replaced version disagrees above the cap on one node, and for a moment on another"
    interval: 15s
    input_series:
      - {series: 'up{job="kestrel-hq",instance="hq1"}', values: '1x100'}
      - {series: 'kestrel_fleet_plants{instance="hq1"}', values: '2x100'}
      - {series: 'kestrel_node_reinspect_sampling{instance="n1"}', values: '1x100'}
      - {series: 'kestrel_node_reinspect_sampling{instance="n2"}', values: '0x40 1x4 0x56'}
    promql_expr_test:
      - expr: ALERTS{alertstate="firing"}
        eval_time: 16m
        exp_samples:
          - {value: 1, labels: 'ALERTS{alertname="KestrelReinspectSampled",alertstate="firing",severity="warning",instance="n1"}'}

  - name: "a suspension is lifted, and a node has gone back"
    interval: 15s
    input_series:
      - {series: 'up{job="kestrel-hq",instance="hq1"}', values: '1x10'}
      - {series: 'kestrel_fleet_plants{instance="hq1"}', values: '2x10'}
      - {series: 'kestrel_fleet_suspensions_lifted{instance="hq1"}', values: '0x4 1x5'}
      - {series: 'kestrel_fleet_nodes_gone_back{instance="hq1"}', values: '0x4 1x5'}
    promql_expr_test:
      - expr: ALERTS{alertstate="firing"}
        eval_time: 2m
        exp_samples:
          - {value: 1, labels: 'ALERTS{alertname="KestrelSuspensionLifted",alertstate="firing",severity="critical"}'}
          - {value: 1, labels: 'ALERTS{alertname="KestrelNodeWentBack",alertstate="firing",severity="warning"}'}

  - name: "a line's camera is black, as HQ and an agent both say"
    interval: 15s
    input_series:
      - {series: 'up{job="kestrel-hq",instance="hq1"}', values: '1x40'}
      - {series: 'kestrel_fleet_plants{instance="hq1"}', values: '2x40'}
      - {series: 'kestrel_line_alarm{instance="hq1",plant="p01",line="p01/l01",model="inspect",sign="frames_black"}', values: '1x40'}
      - {series: 'kestrel_line_alarm{instance="agent1",plant="p01",line="p01/l01",model="inspect",sign="frames_black"}', values: '1x40'}
    promql_expr_test:
      - expr: ALERTS{alertstate="firing"}
        eval_time: 1m
        exp_samples:
          - {value: 1, labels: 'ALERTS{alertname="KestrelLineAlarm",alertstate="firing",severity="critical",plant="p01",line="p01/l01",model="inspect",sign="frames_black"}'}

  - name: "a line's verdicts are late"
    interval: 15s
    input_series:
      - {series: 'up{job="kestrel-hq",instance="hq1"}', values: '1x40'}
      - {series: 'kestrel_fleet_plants{instance="hq1"}', values: '2x40'}
      - {series: 'kestrel_line_impaired{instance="hq1",plant="p01",line="p01/l01",kind="late_verdicts"}', values: '1x40'}
    promql_expr_test:
      - expr: ALERTS{alertstate="firing"}
        eval_time: 3m
        exp_samples:
          - {value: 1, labels: 'ALERTS{alertname="KestrelLineImpaired",alertstate="firing",severity="warning",plant="p01",line="p01/l01",kind="late_verdicts"}'}

  - name: "an agent is about to delete records early"
    interval: 15s
    input_series:
      - {series: 'up{job="kestrel-hq",instance="hq1"}', values: '1x40'}
      - {series: 'kestrel_fleet_plants{instance="hq1"}', values: '2x40'}
      - {series: 'kestrel_agent_warning{instance="hq1",name="p01/site/1",kind="disk_low"}', values: '1x40'}
    promql_expr_test:
      - expr: ALERTS{alertstate="firing"}
        eval_time: 3m
        exp_samples:
          - {value: 1, labels: 'ALERTS{alertname="KestrelRecordsWarning",alertstate="firing",severity="warning",name="p01/site/1",kind="disk_low"}'}
