# Alerts for kestrel. They assume a scrape every 15 s, and the jobs kestrel-hq, kestrel-site and kestrel-node.
#
# Only HQ's leader has the fleet's series, so they move to another instance at each election. Rules on them therefore
# drop the instance, and those that must hold for a while look back a minute, which carries them across the gap.
groups:
  - name: kestrel-hq
    rules:
      - alert: KestrelHQNoMajority
        expr: absent(kestrel_fleet_plants) and on () count(up{job="kestrel-hq"}) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No HQ replica leads with a majority, so nothing can be rolled back and the fleet cannot be seen.
          runbook: runbooks.md#kestrelhqnomajority
      - alert: KestrelNotScraped
        expr: absent(up{job=~"kestrel-(hq|site)"})
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: This Prometheus scrapes no HQ replica and no site agent.
          runbook: runbooks.md#kestrelnotscraped
      - alert: KestrelHQReplicaMissing
        expr: |
          count(up{job="kestrel-hq"} == 0) or count(kestrel_hq_has_majority == 0) or count(kestrel_hq_replicas_silent > 0)
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: An HQ replica is down, cut off or not taking part.
          runbook: runbooks.md#kestrelhqreplicamissing
      - alert: KestrelHQModelMissing
        expr: kestrel_hq_models_missing > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot copy a model from the other replicas."
          runbook: runbooks.md#kestrelhqmodelmissing
      - alert: KestrelBackupOld
        expr: max(max_over_time(kestrel_hq_backup_age_seconds[1m])) > 2 * 86400
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: HQ has given no whole backup for two days.
          runbook: runbooks.md#kestrelbackupold
      - alert: KestrelWebhookFailing
        expr: max by (webhook) (max_over_time(kestrel_webhook_failing[1m])) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The webhook {{ $labels.webhook }} gets no events.
          runbook: runbooks.md#kestrelwebhookfailing

  - name: kestrel-fleet
    rules:
      - alert: KestrelLineStalled
        expr: max by (plant, line) (max_over_time(kestrel_line_without_verdicts{state="stalled"}[1m])) > 0
        labels: {severity: critical}
        annotations:
          summary: Parts arrive on {{ $labels.line }} and get no verdicts.
          runbook: runbooks.md#kestrellinestalled
      - alert: KestrelLineAlarm
        expr: max by (plant, line, model, sign) (max_over_time(kestrel_line_alarm[1m])) > 0
        labels: {severity: critical}
        annotations:
          summary: "Inspection may be failing on {{ $labels.line }}: {{ $labels.sign }}."
          runbook: runbooks.md#kestrellinealarm
      # Looking back would turn the few seconds of a restart into a minute, so this one does not.
      - alert: KestrelLineStopped
        expr: max by (plant, line) (kestrel_line_without_verdicts{state="stopped"}) > 0
        for: 30s
        keep_firing_for: 2m
        labels: {severity: critical}
        annotations:
          summary: No node of {{ $labels.line }} serves.
          runbook: runbooks.md#kestrellinestopped
      - alert: KestrelMachineCloned
        expr: max by (name) (max_over_time(kestrel_machine_cloned[1m])) > 0
        labels: {severity: critical}
        annotations:
          summary: Two machines have run as {{ $labels.name }} at once.
          runbook: runbooks.md#kestrelmachinecloned
      - alert: KestrelNodesUnlisted
        expr: max by (plant) (max_over_time(kestrel_plant_nodes_unlisted[1m])) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} nodes of {{ $labels.plant }} are not in the fleet file, and may still be judging parts."
          runbook: runbooks.md#kestrelnodesunlisted
      - alert: KestrelSuspensionLifted
        expr: max(kestrel_fleet_suspensions_lifted) > 0
        labels: {severity: critical}
        annotations:
          summary: HQ has refused a rollback that lines had already obeyed, so its version is back in service.
          runbook: runbooks.md#kestrelsuspensionlifted
      - alert: KestrelNodeWentBack
        expr: max(kestrel_fleet_nodes_gone_back) > 0
        labels: {severity: warning}
        annotations:
          summary: A node started from an old disk and judged under an earlier plan.
          runbook: runbooks.md#kestrelnodewentback
      - alert: KestrelPlantSilent
        expr: max by (plant) (max_over_time(kestrel_plant_silent[1m])) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: HQ gets no reports from {{ $labels.plant }}, and a rollback would not reach it.
          runbook: runbooks.md#kestrelplantsilent
      - alert: KestrelAgentMissing
        expr: min by (plant) (min_over_time(kestrel_plant_agents_reporting[1m])) == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Only one site agent of {{ $labels.plant }} reports.
          runbook: runbooks.md#kestrelagentmissing
      - alert: KestrelNodesUnknown
        expr: |
          max by (plant) (max_over_time(kestrel_plant_nodes{state="unknown"}[1m])) > 0
          unless min by (plant) (min_over_time(kestrel_plant_silent[1m])) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} nodes of {{ $labels.plant }} send no fresh reports."
          runbook: runbooks.md#kestrelnodesunknown
      - alert: KestrelLineRefused
        expr: max by (plant) (max_over_time(kestrel_plant_lines_refused[1m])) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} lines of {{ $labels.plant }} cannot swap without going below their minimum."
          runbook: runbooks.md#kestrellinerefused
      - alert: KestrelLineHeld
        expr: max by (plant) (max_over_time(kestrel_plant_lines_held[1m])) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} lines of {{ $labels.plant }} have no good version."
          runbook: runbooks.md#kestrellineheld
      - alert: KestrelLocalRollback
        expr: max by (plant, version) (max_over_time(kestrel_plant_local_rollback[1m])) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.plant }} has rolled back {{ $labels.version }}, and other plants may still run it."
          runbook: runbooks.md#kestrellocalrollback
      - alert: KestrelVersionHeld
        expr: max by (scope, version) (max_over_time(kestrel_hold_age_seconds[1m])) >= 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.version }} is held in {{ $labels.scope }}, where the version before it serves until labels or a person decide."
          runbook: runbooks.md#kestrelversionheld
      - alert: KestrelHoldUndecided
        expr: max by (scope, version) (max_over_time(kestrel_hold_needs_person[1m])) > 0
        labels: {severity: critical}
        annotations:
          summary: "A person must decide the hold of {{ $labels.version }} in {{ $labels.scope }}."
          runbook: runbooks.md#kestrelholdundecided
      - alert: KestrelLoadFailing
        expr: max by (plant) (max_over_time(kestrel_plant_nodes_hindered{cause="load_failed"}[2m])) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} nodes of {{ $labels.plant }} failed to load or run a model."
          runbook: runbooks.md#kestrelloadfailing
      - alert: KestrelModelFailsOnParts
        expr: max by (plant) (max_over_time(kestrel_plant_nodes_hindered{cause=~"fails_on_parts|no_verdicts"}[1m])) > 0
        labels: {severity: warning}
        annotations:
          summary: On some nodes of {{ $labels.plant }}, the model keeps failing on parts.
          runbook: runbooks.md#kestrelmodelfailsonparts
      - alert: KestrelLineImpaired
        expr: max by (plant, line, kind) (max_over_time(kestrel_line_impaired[1m])) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.line }} has {{ $labels.kind }}."
          runbook: runbooks.md#kestrellineimpaired
      - alert: KestrelPlantDiskTrouble
        expr: |
          max by (plant) (max_over_time(kestrel_plant_nodes_hindered{cause="disk_full"}[1m])) > 0
          or max by (plant) (max_over_time(kestrel_agent_disk_full[1m])) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: A node or site agent of {{ $labels.plant }} cannot write to its disk.
          runbook: runbooks.md#kestrelplantdisktrouble
      - alert: KestrelRecordsWarning
        expr: max by (name, kind) (max_over_time(kestrel_agent_warning[1m])) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.name }} warns of {{ $labels.kind }}."
          runbook: runbooks.md#kestrelrecordswarning
      - alert: KestrelPlantClockSkew
        expr: max by (plant, agent) (abs(last_over_time(kestrel_agent_clock_skew_seconds[1m]))) > 30
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The clock of {{ $labels.plant }}/site/{{ $labels.agent }} is {{ $value }} s from the HQ leader's.
          runbook: runbooks.md#kestrelplantclockskew
      - alert: KestrelAgentCertificateExpiring
        expr: max by (plant, agent) (last_over_time(kestrel_agent_certificate_expiry_timestamp_seconds[1m])) - time() < 21 * 86400
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The certificate of {{ $labels.plant }}/site/{{ $labels.agent }} has under three weeks left.
          runbook: runbooks.md#kestrelagentcertificateexpiring

  - name: kestrel-rollouts
    rules:
      - alert: KestrelRolloutBlocked
        expr: max by (version) (max_over_time(kestrel_rollout_blockers[1m])) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: The rollout of {{ $labels.version }} has been blocked for half an hour.
          runbook: runbooks.md#kestrelrolloutblocked
      - alert: KestrelRolloutSlow
        expr: |
          max by (version) (max_over_time(kestrel_rollout_wave_age_seconds[1m])) > 24 * 3600
          unless max by (version) (max_over_time(kestrel_rollout_paused[1m])) > 0
        labels: {severity: warning}
        annotations:
          summary: The rollout of {{ $labels.version }} has been in one wave for a day.
          runbook: runbooks.md#kestrelrolloutslow
      - alert: KestrelOnlyDefectsLabelled
        expr: max by (version) (max_over_time(kestrel_rollout_label_faults[1m])) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The gate of {{ $labels.version }} leaves evidence out, most often because only defects are being labelled.
          runbook: runbooks.md#kestrelonlydefectslabelled
      - alert: KestrelRolledBack
        expr: min by (version) (min_over_time(kestrel_rollback_age_seconds[1m])) < 3600
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.version }} was rolled back."
          runbook: runbooks.md#kestrelrolledback
      # A new leader has heard no confirmation yet, so this one does not look back. It fires at five minutes.
      - alert: KestrelRollbackUnconfirmed
        expr: max by (version) (kestrel_rollback_unconfirmed_nodes > 0 and kestrel_rollback_age_seconds >= 270)
        for: 30s
        keep_firing_for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} nodes have not confirmed the rollback of {{ $labels.version }} in five minutes."
          runbook: runbooks.md#kestrelrollbackunconfirmed
      - alert: KestrelRollbackRefused
        expr: max by (version) (max_over_time(kestrel_rollback_refused_lines[1m])) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} lines cannot leave the withdrawn {{ $labels.version }}, for want of a serving line mate or of a good version."
          runbook: runbooks.md#kestrelrollbackrefused

  - name: kestrel-machines
    rules:
      - alert: KestrelCertificateExpiring
        expr: kestrel_certificate_expiry_timestamp_seconds - time() < 21 * 86400
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The certificate of {{ $labels.instance }} has not been renewed, and has under three weeks left.
          runbook: runbooks.md#kestrelcertificateexpiring
      - alert: KestrelDiskTrouble
        expr: kestrel_disk_free_bytes < 2e9 or kestrel_disk_free_bytes{job="kestrel-site"} < 4e9 or kestrel_disk_write_failing > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The disk of {{ $labels.instance }} is nearly full or cannot be written.
          runbook: runbooks.md#kestreldisktrouble
      - alert: KestrelClockSkew
        expr: abs(kestrel_clock_seconds - timestamp(kestrel_clock_seconds)) > 30
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The clock of {{ $labels.instance }} is {{ $value }} s from that of Prometheus.
          runbook: runbooks.md#kestrelclockskew
      - alert: KestrelLogsDropped
        expr: increase(kestrel_log_lines_dropped_total[15m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is losing log lines."
          runbook: runbooks.md#kestrellogsdropped

  # These need a Prometheus within the plant, and work while it is cut off.
  - name: kestrel-plant
    rules:
      - alert: KestrelMachineDown
        expr: up{job=~"kestrel-(site|node)"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot be scraped."
          runbook: runbooks.md#kestrelmachinedown
      - alert: KestrelAgentCutOff
        expr: kestrel_site_hq_connected == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} gets no answer from HQ."
          runbook: runbooks.md#kestrelagentcutoff
      - alert: KestrelLineNotServing
        expr: max by (line) (kestrel_site_line_nodes_serving) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No node of {{ $labels.line }} is known to give verdicts.
          runbook: runbooks.md#kestrellinenotserving
      - alert: KestrelVerdictsSlow
        expr: |
          rate(kestrel_node_verdict_seconds_bucket{le="0.08"}[5m]) / ignoring (le) rate(kestrel_node_verdict_seconds_count[5m]) < 0.99
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: More than one in a hundred verdicts of {{ $labels.instance }} takes over 80 ms.
          runbook: runbooks.md#kestrelverdictsslow
      - alert: KestrelReinspectSampled
        expr: avg_over_time(kestrel_node_reinspect_sampling[10m]) > 0.5
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The replaced version disagrees on so many parts of {{ $labels.instance }} that only a sample is marked for re-inspection.
          runbook: runbooks.md#kestrelreinspectsampled
