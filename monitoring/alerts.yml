# Prometheus alert rules for one grid. `critical` means that work has stopped or data is at risk, and `warning` that
# the grid works but has lost some of its slack. alerts.test.yml tests every rule.
groups:
  - name: assay-hosts
    rules:
      - alert: AssayNodeDown
        expr: up{job=~"assay-(coordinator|notary)"} == 0
        for: 3m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} does not answer. See `assay cluster status`."

      - alert: AssayDiskLow
        expr: >-
          assay_disk_available_bytes / assay_disk_size_bytes < 0.15
          or assay_notary_disk_available_bytes / assay_notary_disk_size_bytes < 0.15
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has {{ $value | humanizePercentage }} of its disk left. Delete jobs, or add disk."

      # A job's upload and result each fill disks quickly for a while, so only a disk that is already low is extrapolated.
      - alert: AssayDiskAlmostFull
        expr: >-
          (assay_disk_available_bytes / assay_disk_size_bytes < 0.03)
          or (assay_notary_disk_available_bytes / assay_notary_disk_size_bytes < 0.03)
          or (predict_linear(assay_notary_disk_available_bytes[15m], 3600) < 0
              and assay_notary_disk_available_bytes / assay_notary_disk_size_bytes < 0.3)
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "The disk of {{ $labels.instance }} is almost full, or will be within an hour."

  - name: assay-coordinators
    rules:
      - alert: AssayNoLeader
        expr: (sum(assay_leader) or vector(0)) == 0
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "No coordinator leads, so the grid takes no jobs. `assay cluster status` says whom they wait for."

      # One scrape may see the old leader and the new.
      - alert: AssayTwoLeaders
        expr: sum(assay_leader) > 1
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "Several coordinators say that they lead. See whether a host runs old settings, or another grid's."

      - alert: AssayNotaryOffline
        expr: (max(assay_notaries) and sum(assay_leader) == 1) < count(up{job="assay-notary"})
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "A notary has no session with the coordinators. `assay cluster status` says which, and why."

      - alert: AssayTasksRescued
        expr: sum(increase(assay_rescues_total[15m])) > 0
        labels: { severity: info }
        annotations:
          summary: "Tasks are passing their deadlines, and go to the notaries. `assay job explain` names one."

      - alert: AssayMostWorkersBehindStrictNats
        expr: (max(assay_workers_symmetric) + max(assay_workers_no_udp)) / max(assay_workers) > 0.5
        for: 30m
        labels: { severity: info }
        annotations:
          summary: "Over half of the workers cannot be dialled, so much of each shuffle passes through the notaries."

      - alert: AssayCoordinatorNotReady
        expr: assay_ready == 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} serves no client: it has not caught up, or has an old root token."

      - alert: AssayAwaitsConfirmation
        expr: max(assay_awaits_confirmation and assay_leader == 1) == 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The grid has started cold, so no result or upload expires until you run `assay cluster confirm`."

      - alert: AssayJobsWaitForRoom
        expr: max(assay_jobs_waiting_for_room and assay_leader == 1) > 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "Jobs wait for room on the notaries' disks, and no new one is admitted. Delete results or datasets, or add disk."

      # The term reads 0 while there is no leader, which is not an election.
      - alert: AssayFrequentElections
        expr: changes((max(assay_term) > 0)[15m:30s]) > 4
        labels: { severity: warning }
        annotations:
          summary: "The leader keeps changing. Check the network between the hosts, and their disks."

      - alert: AssaySchedulerSaturated
        expr: rate(assay_scheduling_microseconds_total[5m]) / 1e6 > 0.9
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "The scheduler on {{ $labels.instance }} is busy nearly all the time. It needs a faster core."

      - alert: AssayCoordinatorFull
        expr: rate(assay_dials_put_off_total[2m]) > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is full, and turns workers away. Raise its limit on open files, or add coordinators."

      - alert: AssayJobsStalled
        expr: min_over_time(max(assay_jobs_running)[30m:1m]) > 0 and changes(max(assay_tasks_committed)[30m:1m]) == 0
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: "Jobs are running, but no new task has finished for half an hour or more. See `assay job explain`."

      - alert: AssayWorkerConvicted
        expr: max(assay_convictions) > max(max_over_time(assay_convictions[1h] offset 1h))
        labels: { severity: info }
        annotations:
          summary: "A worker signed a wrong answer, and its account is suspended. See `assay conviction list`."

      - alert: AssayWebsiteCertificateExpiring
        expr: (max(assay_website_certificate_expiry_timestamp_seconds) > 0) - time() < 7 * 86400
        labels: { severity: warning }
        annotations:
          summary: "The public page's certificate expires within a week. The leader's log says why it was not renewed."

  - name: assay-notaries
    rules:
      - alert: AssayDataLost
        expr: max(assay_notary_lost_jobs) > 0
        labels: { severity: critical }
        annotations:
          summary: "No copy is left of some files. See \"Lost data\" in docs/recovery.md."

      - alert: AssayNotaryNotReady
        expr: assay_notary_ready == 0 unless delta(assay_notary_missing_bytes[5m]) < 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is out of service, and is not catching up. See `assay cluster status`."

      - alert: AssayCopiesMissing
        expr: min(assay_notary_all_copies) == 0
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: "Some stored files may have too few copies. Take no disk away."
