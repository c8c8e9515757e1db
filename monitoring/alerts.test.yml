# Run with `promtool test rules monitoring/alerts.test.yml`. Each test lists every alert that fires, so a rule that
# fires when it should not also fails it. A series such as `1x5 0x9` gives one sample a minute.
rule_files: [alerts.yml]
evaluation_interval: 1m

tests:
  - name: a busy grid in which one host restarts is quiet
    interval: 1m
    input_series:
      - { series: 'up{job="assay-coordinator",instance="a"}', values: 1x30 0 0 1x90 }
      - { series: 'assay_leader{instance="a"}', values: 1x30 stale _ 0x90 }
      - { series: 'assay_leader{instance="b"}', values: 0x31 1x91 }
      - { series: 'assay_term{instance="b"}', values: 4x30 0 5x91 }
      - { series: 'assay_ready{instance="a"}', values: 1x30 0x2 1x90 }
      - { series: 'assay_jobs_running{instance="b"}', values: 0x60 1x62 }
      - { series: 'assay_tasks_committed{instance="b"}', values: 0x70 10+10x52 }
      - { series: 'assay_convictions{instance="a"}', values: 3x30 0 0 3x90 }
      - { series: 'assay_scheduling_microseconds_total{instance="b"}', values: 0+30000000x122 }
      - { series: 'assay_dials_put_off_total{instance="b"}', values: 0x31 900x90 }
      - { series: 'assay_disk_size_bytes{instance="a"}', values: 1000x122 }
      - { series: 'assay_disk_available_bytes{instance="a"}', values: 160x122 }
      - { series: 'assay_notary_disk_size_bytes{instance="n"}', values: 1000x122 }
      - { series: 'assay_notary_disk_available_bytes{instance="n"}', values: 900x60 900-50x10 400x50 }
      - { series: 'assay_notary_ready{instance="n"}', values: 1x30 0x20 1x70 }
      - { series: 'assay_notary_missing_bytes{instance="n"}', values: 0x30 200-10x20 0x70 }
      - { series: 'assay_notary_all_copies{instance="n"}', values: 1x30 0x20 1x70 }
      - { series: 'assay_notary_lost_jobs{instance="n"}', values: 0x122 }
    promql_expr_test:
      - { expr: &fired 'group by (alertname, instance) (count_over_time(ALERTS{alertstate="firing"}[3h]))', eval_time: 2h }

  - name: every coordinator is down
    interval: 1m
    input_series:
      - { series: 'up{job="assay-coordinator",instance="a"}', values: 0x10 }
      - { series: 'up{job="another-service",instance="z"}', values: 0x10 }
    promql_expr_test:
      - expr: *fired
        eval_time: 10m
        exp_samples:
          - { labels: '{alertname="AssayNodeDown",instance="a"}', value: 1 }
          - { labels: '{alertname="AssayNoLeader"}', value: 1 }

  - name: nobody confirms a cold start
    interval: 1m
    input_series:
      - { series: 'assay_leader{instance="a"}', values: 1x10 }
      - { series: 'assay_awaits_confirmation{instance="a"}', values: 1x10 }
    promql_expr_test:
      - expr: *fired
        eval_time: 10m
        exp_samples:
          - { labels: '{alertname="AssayAwaitsConfirmation"}', value: 1 }

  - name: a job waits for room
    interval: 1m
    input_series:
      - { series: 'assay_leader{instance="a"}', values: 1x20 }
      - { series: 'assay_jobs_waiting_for_room{instance="a"}', values: 1x20 }
    promql_expr_test:
      - expr: *fired
        eval_time: 20m
        exp_samples:
          - { labels: '{alertname="AssayJobsWaitForRoom"}', value: 1 }

  - name: two coordinators lead
    interval: 1m
    input_series:
      - { series: 'assay_leader{instance="a"}', values: 1x10 }
      - { series: 'assay_leader{instance="b"}', values: 1x10 }
    promql_expr_test:
      - expr: *fired
        eval_time: 10m
        exp_samples:
          - { labels: '{alertname="AssayTwoLeaders"}', value: 1 }

  - name: a notary has no session, tasks are rescued, and most workers cannot be dialled
    interval: 1m
    input_series:
      - { series: 'assay_leader{instance="a"}', values: 1x40 }
      - { series: 'up{job="assay-notary",instance="m"}', values: 1x40 }
      - { series: 'up{job="assay-notary",instance="n"}', values: 1x40 }
      - { series: 'assay_notaries{instance="a"}', values: 1x40 }
      - { series: 'assay_rescues_total{instance="a"}', values: 0x20 1x20 }
      - { series: 'assay_workers{instance="a"}', values: 100x40 }
      - { series: 'assay_workers_symmetric{instance="a"}', values: 40x40 }
      - { series: 'assay_workers_no_udp{instance="a"}', values: 20x40 }
    promql_expr_test:
      - expr: *fired
        eval_time: 40m
        exp_samples:
          - { labels: '{alertname="AssayNotaryOffline"}', value: 1 }
          - { labels: '{alertname="AssayTasksRescued"}', value: 1 }
          - { labels: '{alertname="AssayMostWorkersBehindStrictNats"}', value: 1 }

  - name: disks fill up
    interval: 1m
    input_series:
      - &leader { series: 'assay_leader{instance="a"}', values: 1x200 }
      - { series: 'assay_disk_size_bytes{instance="low"}', values: 1000x20 }
      - { series: 'assay_disk_available_bytes{instance="low"}', values: 100x20 }
      - { series: 'assay_disk_size_bytes{instance="full"}', values: 1000x20 }
      - { series: 'assay_disk_available_bytes{instance="full"}', values: 20x20 }
      - { series: 'assay_notary_disk_size_bytes{instance="full notary"}', values: 1000x20 }
      - { series: 'assay_notary_disk_available_bytes{instance="full notary"}', values: 20x20 }
      - { series: 'assay_notary_disk_size_bytes{instance="filling notary"}', values: 1000x20 }
      - { series: 'assay_notary_disk_available_bytes{instance="filling notary"}', values: 400-10x20 }
    promql_expr_test:
      - expr: *fired
        eval_time: 20m
        exp_samples:
          - { labels: '{alertname="AssayDiskLow",instance="low"}', value: 1 }
          - { labels: '{alertname="AssayDiskLow",instance="full"}', value: 1 }
          - { labels: '{alertname="AssayDiskLow",instance="full notary"}', value: 1 }
          - { labels: '{alertname="AssayDiskAlmostFull",instance="full"}', value: 1 }
          - { labels: '{alertname="AssayDiskAlmostFull",instance="full notary"}', value: 1 }
          - { labels: '{alertname="AssayDiskAlmostFull",instance="filling notary"}', value: 1 }
    alert_rule_test:
      - alertname: AssayDiskLow
        eval_time: 20m
        exp_alerts:
          - exp_labels: { severity: warning, instance: low }
            exp_annotations: { summary: "low has 10% of its disk left. Delete jobs, or add disk." }
          - exp_labels: { severity: warning, instance: full }
            exp_annotations: { summary: "full has 2% of its disk left. Delete jobs, or add disk." }
          - exp_labels: { severity: warning, instance: full notary }
            exp_annotations: { summary: "full notary has 2% of its disk left. Delete jobs, or add disk." }

  - name: the coordinators are overloaded
    interval: 1m
    input_series:
      - *leader
      - { series: 'assay_term{instance="a"}', values: 1+1x20 }
      - { series: 'assay_ready{instance="b"}', values: 0x20 }
      - { series: 'assay_scheduling_microseconds_total{instance="a"}', values: 0+59000000x20 }
      - { series: 'assay_dials_put_off_total{instance="a"}', values: 0+50x20 }
    promql_expr_test:
      - expr: *fired
        eval_time: 20m
        exp_samples:
          - { labels: '{alertname="AssayFrequentElections"}', value: 1 }
          - { labels: '{alertname="AssayCoordinatorNotReady",instance="b"}', value: 1 }
          - { labels: '{alertname="AssaySchedulerSaturated",instance="a"}', value: 1 }
          - { labels: '{alertname="AssayCoordinatorFull",instance="a"}', value: 1 }

  - name: a job stalls, and a worker is convicted
    interval: 1m
    input_series:
      - *leader
      - { series: 'assay_jobs_running{instance="a"}', values: 1x120 }
      - { series: 'assay_tasks_committed{instance="a"}', values: 0+5x20 100x100 }
      - { series: 'assay_convictions{instance="a"}', values: 0x90 1x30 }
    promql_expr_test:
      - expr: *fired
        eval_time: 2h
        exp_samples:
          - { labels: '{alertname="AssayJobsStalled"}', value: 1 }
          - { labels: '{alertname="AssayWorkerConvicted"}', value: 1 }

  - name: a notary stops catching up, and data is lost
    interval: 1m
    input_series:
      - *leader
      - { series: 'assay_notary_ready{instance="n"}', values: 0x40 }
      - { series: 'assay_notary_missing_bytes{instance="n"}', values: 200-10x10 100x30 }
      - { series: 'assay_notary_all_copies{instance="n"}', values: 0x40 }
      - { series: 'assay_notary_lost_jobs{instance="n"}', values: 0x30 1x10 }
    promql_expr_test:
      - expr: *fired
        eval_time: 40m
        exp_samples:
          - { labels: '{alertname="AssayNotaryNotReady",instance="n"}', value: 1 }
          - { labels: '{alertname="AssayCopiesMissing"}', value: 1 }
          - { labels: '{alertname="AssayDataLost"}', value: 1 }

  - name: the public page's certificate is not renewed
    interval: 1m
    input_series:
      - *leader
      - { series: 'assay_website_certificate_expiry_timestamp_seconds{instance="a"}', values: 0x10 606600x30 }
    promql_expr_test:
      - expr: *fired
        eval_time: 20m
        exp_samples: []
      - expr: *fired
        eval_time: 40m
        exp_samples:
          - { labels: '{alertname="AssayWebsiteCertificateExpiring"}', value: 1 }
