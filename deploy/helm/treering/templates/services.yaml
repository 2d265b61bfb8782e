{{- range (include "treering.pools" . | fromJson).pools }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ .name }}
  labels: {{ .selector | toJson }}
spec:
  selector: {{ .selector | toJson }}
  ports:
    - {name: http, port: 9400, targetPort: http}
---
# Lists every pod, ready or not, for Prometheus to scrape.
apiVersion: v1
kind: Service
metadata:
  name: {{ .name }}-nodes
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{ .selector | toJson }}
  ports:
    - {name: http, port: 9400, targetPort: http}
{{- end }}
