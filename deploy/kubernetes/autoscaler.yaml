# Keeps as many pods as the cluster says that it wants writers. Needs KEDA, and a Prometheus that
# scrapes the pods. Ask that Prometheus and not Treering, which may be the one in trouble.
apiVersion: keda.sh/v1alpha1
kind: ScaledObject
metadata:
  name: treering
spec:
  scaleTargetRef: {name: treering}
  minReplicaCount: 3
  maxReplicaCount: 48
  triggers:
    - type: prometheus
      metricType: AverageValue
      metadata:
        # KEDA asks from its own namespace, so name your Prometheus in full.
        serverAddress: http://prometheus-operated.monitoring.svc.cluster.local:9090
        # Kubernetes ignores a change of a tenth or less, so a cluster that is short asks for more than that.
        query: >-
          clamp_min(
            max(treering_wanted_writers{job="treering"}) > count(treering_wanted_writers{job="treering"}),
            1.11 * scalar(count(treering_wanted_writers{job="treering"}))
          ) or max(treering_wanted_writers{job="treering"})
        threshold: "1"
        # With no figure, keep the present number.
        ignoreNullValues: "false"
  advanced:
    horizontalPodAutoscalerConfig:
      # Each change moves leases, and a large one opens an epoch, so grow in one step and shrink seldom.
      behavior:
        scaleUp:
          stabilizationWindowSeconds: 0
          policies:
            - {type: Pods, value: 48, periodSeconds: 15}
        scaleDown:
          stabilizationWindowSeconds: 1800
          policies:
            - {type: Percent, value: 25, periodSeconds: 60}
