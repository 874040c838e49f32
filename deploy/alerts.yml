# Prometheus alert rules for Sennit. prometheus.yml has the job that they expect.
groups:
  - name: sennit
    rules:
      - alert: SennitNodeDown
        expr: up{job="sennit"} == 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} does not answer. Restart it, or replace the machine."

      - alert: SennitLaneWaiting
        expr: max by (region) (sennit_waiting_replicas) > 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "A lane in {{ $labels.region }} is not serving. `sennit status` says what it waits for."

      - alert: SennitNoController
        expr: max by (region) (sennit_controller_has_leader) == 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.region }} cannot fail over. `sennit status` names the nodes that it awaits."

      - alert: SennitRegionRolledBack
        expr: max by (region) (sennit_rolled_back) > 0
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.region }} has lost entries that another region holds, and has stopped. See docs/OPERATIONS.md."

      - alert: SennitUnderReplicated
        expr: max by (region) (sennit_under_replicated_lanes) > 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} lanes in {{ $labels.region }} have too few replicas. Add or restore a node."

      - alert: SennitSlowRepair
        expr: max by (region) (sennit_short_ranges) > 0
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: "Some of {{ $labels.region }}'s history has been short of a copy for an hour."

      - alert: SennitSlowNode
        expr: sennit_set_aside > 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is slow, and is given no lanes. Check its disk and its link."

      - alert: SennitSlotStuck
        expr: sennit_oldest_slot_seconds > 5
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "An undecided atomic append is holding up readers. `sennit status` names the shards."

      - alert: SennitRegionUnreachable
        expr: max by (region, from) (sennit_region_reachable) == 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.region }} cannot reach {{ $labels.from }}. Disks may fill until it can."

      - alert: SennitRegionLagging
        expr: max by (from, to) (sennit_lag_seconds) > 10
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.to }} is {{ $value | humanizeDuration }} behind {{ $labels.from }}."

      # A region that does not run the group sees its commits late, or not at all in a split. So only its home counts.
      - alert: SennitGroupLagging
        expr: max by (group) (sennit_group_lag_seconds) > 10
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The consumer group {{ $labels.group }} is {{ $value | humanizeDuration }} behind. See `sennit group describe`."

      - alert: SennitGroupUnreadable
        expr: max by (group) (sennit_group_readable) == 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The lag of {{ $labels.group }} is unknown. The token may not read it, or its entries were trimmed."

      - alert: SennitSlowAppends
        expr: histogram_quantile(0.99, sum by (region, le) (rate(sennit_append_seconds_bucket[5m]))) > 0.05
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "The p99 of appends in {{ $labels.region }} is {{ $value | humanizeDuration }}."

      - alert: SennitFailoversRepeat
        expr: sum by (region) (increase(sennit_generations_total[15m])) > 3 * sum by (region) (sennit_heads)
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "Lanes in {{ $labels.region }} keep changing replicas. Look for a bad disk or link."

      - alert: SennitKeysFilling
        expr: max by (region) (sennit_key_capacity_ratio) > 0.7
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.region }} is short of room for idempotency keys, and one token is pushed back at 80%. Raise tuning.max_keys."

      - alert: SennitDiskFilling
        expr: predict_linear(sennit_disk_free_bytes[30m], 4 * 3600) < 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "The disk of {{ $labels.instance }} will be full within four hours."

      - alert: SennitDiskFull
        expr: sennit_disk_full == 1
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} has no room, so appends are refused. Free space, or shorten retention."

      - alert: SennitBackupBehind
        expr: max by (region) (sennit_bucket_behind) == 1
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.region }} is not uploading to its bucket, so its backup ages and its disks fill. `sennit status` has the error."

      - alert: SennitBucketLoss
        expr: max by (region) (sennit_bucket_lost_records + sennit_bucket_lacks_identity) > 0
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.region }}'s bucket has lost objects or does not match its log, or some node sees another bucket. `sennit status` says which."

      - alert: SennitDiskReadErrors
        expr: increase(sennit_disk_read_errors_total[1h]) > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }}'s disk is failing reads. Drain the node, and replace the disk."

      - alert: SennitRecordsLost
        expr: sennit_damaged_lanes > 0
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} lacks records that no region has intact. `sennit status` names them."

      - alert: SennitDiskDamaged
        expr: increase(sennit_disk_damage_total[1h]) > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} found damaged data, which it repairs from its peers. Replace the disk."
