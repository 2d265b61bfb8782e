{{- if .Values.autoscaler.enabled }}
{{- $wanted := printf "treering_wanted_writers{%s}" .Values.autoscaler.selector }}
apiVersion: keda.sh/v1alpha1
kind: ScaledObject
metadata:
  name: {{ .Release.Name }}
spec:
  scaleTargetRef:
    name: {{ .Release.Name }}
  minReplicaCount: {{ .Values.autoscaler.minReplicas }}
  maxReplicaCount: {{ .Values.autoscaler.maxReplicas }}
  triggers:
    - type: prometheus
      metricType: AverageValue
      metadata:
        serverAddress: {{ .Values.autoscaler.prometheus | quote }}
        # Kubernetes ignores a change of a tenth or less, so a cluster that is short asks for more than that.
        query: >-
          clamp_min(
            max({{ $wanted }}) > count({{ $wanted }}),
            1.11 * scalar(count({{ $wanted }}))
          ) or max({{ $wanted }})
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
            - {type: Pods, value: {{ .Values.autoscaler.maxReplicas }}, periodSeconds: 15}
        scaleDown:
          stabilizationWindowSeconds: 1800
          policies:
            - {type: Percent, value: 25, periodSeconds: 60}
{{- end }}
