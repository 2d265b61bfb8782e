{{- range (include "treering.pools" . | fromJson).pools }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .name }}
spec:
  maxUnavailable: 1
  # A pod that is not ready serves nobody, so it need not hold up a drain.
  unhealthyPodEvictionPolicy: AlwaysAllow
  selector:
    matchLabels: {{ .selector | toJson }}
{{- end }}
