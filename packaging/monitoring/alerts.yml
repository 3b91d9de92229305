# Alert rules for Prometheus. They expect the nodes in a job named `candor`: docs/operating/monitoring.md.
groups:
  - name: candor
    rules:
      - alert: CandorDatabaseOffline
        expr: |
          max by (job, database) (candor_copy_open)
          unless on (job, database) (candor_copy_active == 1 and candor_copy_waiting == 0)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Database {{ $labels.database }} serves no mail"
          runbook: docs/operating/runbooks.md#candordatabaseoffline

      - alert: CandorMailboxQuarantined
        expr: max by (job, database) (candor_quarantined_mailboxes + candor_pages_lost) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Database {{ $labels.database }} has a page that no source can supply"
          runbook: docs/operating/runbooks.md#candormailboxquarantined

      - alert: CandorOperationsFailing
        expr: |
          sum by (job) (rate(candor_operations_total{outcome=~"try_again|in_doubt", operation!="admin"}[2m]))
          / sum by (job) (rate(candor_operations_total{operation!="admin"}[2m])) > 0.01
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value | humanizePercentage }} of clients' operations are told to try again"
          runbook: docs/operating/runbooks.md#candoroperationsfailing

      - alert: CandorDiskFull
        expr: candor_disk_full == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "A disk of {{ $labels.instance }} is full"
          runbook: docs/operating/runbooks.md#candordiskfull

      - alert: CandorNoRoomOnThirdDisk
        expr: sum by (job) (candor_databases_putting_off_mail) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} databases put off new mail, since no stand-in has room"
          runbook: docs/operating/runbooks.md#candornoroomonthirddisk

      - alert: CandorCoordinatorDown
        expr: avg by (job) (candor_coordinator_up) < 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Only {{ $value | humanizePercentage }} of the nodes reach etcd, which failovers need"
          runbook: docs/operating/runbooks.md#candorcoordinatordown

      - alert: CandorCoordinatorReadOnly
        expr: max by (job) (candor_coordinator_read_only) == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "etcd takes no writes, so no database can fail over"
          runbook: docs/operating/runbooks.md#candorcoordinatorreadonly

      - alert: CandorOnTwoDisks
        expr: sum by (job) (candor_databases_on_two_disks) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} databases save their changes on only two disks"
          runbook: docs/operating/runbooks.md#candorontwodisks

      - alert: CandorNodeDown
        expr: up{job="candor"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer"
          runbook: docs/operating/runbooks.md#candornodedown

      - alert: CandorNodeSuspected
        expr: max by (job, instance) (candor_node_suspected) == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The other nodes find {{ $labels.instance }} slow"
          runbook: docs/operating/runbooks.md#candornodesuspected

      - alert: CandorOperationsSlow
        expr: |
          histogram_quantile(0.99, sum by (job, le) (rate(
            candor_operation_duration_seconds_bucket{operation=~"recipient|delivery|select|fetch|store|append|status|noop"}[2m]
          ))) > 0.05
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The p99 wait is {{ $value | humanizeDuration }}"
          runbook: docs/operating/runbooks.md#candoroperationsslow

      - alert: CandorCopyUnhealthy
        expr: |
          count by (job, instance) (
            candor_copy_open == 0 or candor_copy_disk_trouble == 1 or (candor_copy_caught_up == 0 and candor_copy_seeding == 0)
          )
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} copies on {{ $labels.instance }} are closed, behind, or cannot write"
          runbook: docs/operating/runbooks.md#candorcopyunhealthy

      - alert: CandorDiskLied
        expr: sum by (job, instance) (increase(candor_pages_detected_total[10m])) > 0
        labels: {severity: warning}
        annotations:
          summary: "A disk of {{ $labels.instance }} has returned bad pages"
          runbook: docs/operating/runbooks.md#candordisklied

      - alert: CandorDiskFilling
        expr: candor_disk_free_bytes / candor_disk_total_bytes < 0.15 or candor_disk_nearly_full == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A disk of {{ $labels.instance }} has little room left"
          runbook: docs/operating/runbooks.md#candordiskfilling

      - alert: CandorMailSetAside
        expr: candor_copy_set_aside > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} holds mail that database {{ $labels.database }} has given up"
          runbook: docs/operating/runbooks.md#candormailsetaside

      - alert: CandorArchiveBehind
        expr: |
          count by (job) (
            candor_archive_lag_seconds > 60 or candor_archive_restorable == 0 or candor_archive_problem == 1
          )
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The archive lacks recent mail, or has a problem"
          runbook: docs/operating/runbooks.md#candorarchivebehind

      - alert: CandorColdMailLost
        expr: max by (job) (candor_cold_lost_messages) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No holder can supply some cold mail"
          runbook: docs/operating/runbooks.md#candorcoldmaillost

      - alert: CandorColdMailAtRisk
        expr: |
          count by (job) (
            candor_cold_holder_failing == 1 or candor_cold_stalled == 1
            or (candor_cold_messages > 0 and candor_cold_checked_timestamp_seconds == 0)
          )
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Cold mail may have only one holder, or cooling waits"
          runbook: docs/operating/runbooks.md#candorcoldmailatrisk

      - alert: CandorCertificateExpiring
        expr: candor_certificate_expiry_timestamp_seconds - time() < 21 * 86400
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "A {{ $labels.purpose }} certificate of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}"
          runbook: docs/operating/runbooks.md#candorcertificateexpiring

      - alert: CandorCertificateRefused
        expr: candor_certificate_reload_refused == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} would not start with its {{ $labels.purpose }} certificate's files"
          runbook: docs/operating/runbooks.md#candorcertificaterefused

      - alert: CandorEventsDropped
        expr: increase(candor_events_dropped_total[5m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} drops events for its {{ $labels.sink }}"
          runbook: docs/operating/runbooks.md#candoreventsdropped
