# Prometheus alert rules. They expect every node to be a target of the job "refquorum".
groups:
  - name: refquorum
    rules:
      - alert: RefquorumNodeDown
        expr: up{job="refquorum"} == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is down, so its repositories have one replica fewer."

      - alert: RefquorumSeveralNodesDown
        expr: count(up{job="refquorum"} == 0) >= 2
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} nodes are down. A repository needs three of its five replicas."

      - alert: RefquorumNodeNotReady
        expr: refquorum_ready == 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} does not vote in all its seats. Run `refquorum cluster status`."

      - alert: RefquorumSeatCopyStalled
        expr: >
          refquorum_joining_seats > 0
          and rate(refquorum_copied_repositories_total[30m]) == 0
          and rate(refquorum_copied_bytes_total[30m]) == 0
        for: 30m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} makes no progress in copying its seats."

      - alert: RefquorumPeersUnresponsive
        expr: refquorum_unresponsive_peers > 0 and on () (min(up{job="refquorum"}) == 1)
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} cannot reach {{ $value }} peers although all nodes are up. Check the network and the certificates."

      - alert: RefquorumRequestsRefused
        expr: >
          sum by (instance) (rate(refquorum_http_requests_total{route!="other", status=~"503|504"}[5m]))
          > 0.01 * sum by (instance) (rate(refquorum_http_requests_total{route!="other"}[5m]))
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} fails more than 1% of its requests."

      # A push that is refused with `ng` has HTTP status 200, so the previous rule does not count it.
      - alert: RefquorumPushesFailing
        expr: >
          sum by (instance) (rate(refquorum_push_duration_seconds_count{outcome=~"refused|unknown"}[5m]))
          > 0.01 * sum by (instance) (rate(refquorum_push_duration_seconds_count[5m]))
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "More than 1% of the pushes on {{ $labels.instance }} are refused or have an unknown outcome."

      - alert: RefquorumPushesSlow
        expr: >
          histogram_quantile(0.99, rate(refquorum_push_duration_seconds_bucket{outcome="acknowledged"}[5m])) > 0.25
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "The p99 of pushes on {{ $labels.instance }} is {{ $value | humanizeDuration }}."

      - alert: RefquorumLogSyncsSlow
        expr: rate(refquorum_log_sync_microseconds_total[5m]) / rate(refquorum_log_syncs_total[5m]) > 20000
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "A log sync on {{ $labels.instance }} takes more than 20 ms on average. Check its disk."

      - alert: RefquorumDiskAlmostFull
        expr: refquorum_disk_available_bytes / refquorum_disk_capacity_bytes < 0.15
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} has {{ $value | humanizePercentage }} free disk space."

      - alert: RefquorumDiskBelowWatermark
        expr: refquorum_disk_available_bytes < refquorum_disk_watermark_bytes
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} is below its disk watermark, and may refuse objects of the fastest-growing repositories. Enlarge its disk, add a node, or run `refquorum repo purge`."

      - alert: RefquorumNodeAwaited
        expr: max(refquorum_awaited_nodes) > 0
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "Groups without a majority wait for {{ $value }} unreachable nodes, which `refquorum cluster status` names. Start them, or run `refquorum cluster declare-lost NODE --token-key-file FILE`."

      - alert: RefquorumForeignPeer
        expr: refquorum_foreign_peers > 0
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} refuses {{ $value }} peers of another cluster or of an independent recovery. Either side may hold the only copy of a repository. See \"Foreign peers\" in docs/membership.md."

      - alert: RefquorumRepositoriesMissing
        expr: refquorum_missing_repositories > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} cannot copy {{ $value }} repositories from any peer, and does not vote for them. Its log names them."

      - alert: RefquorumDataDamaged
        expr: increase(refquorum_corruptions_total[1h]) > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} found damaged data, which it repairs from its peers. Check its disk."

      - alert: RefquorumUnclonableRefs
        expr: refquorum_unclonable_repositories > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has {{ $value }} repositories with refs that Git cannot clone. Run `refquorum repo verify`."

      - alert: RefquorumExcludedBundles
        expr: refquorum_excluded_bundles > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has {{ $value }} bundles under `excluded/`, which may hold lost updates or erased objects. Review and delete them."

      - alert: RefquorumReplicasDiverged
        expr: refquorum_diverged_repositories > 0
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} refuses {{ $value }} repositories whose replicas have diverged. Run `refquorum cluster divergence list`."

      - alert: RefquorumUpgradePending
        expr: min(refquorum_upgrade_pending) > 0
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: "All nodes support a newer cluster version, whose fixes are not active. At version 6, no retained data expires. Run `refquorum cluster upgrade`."
