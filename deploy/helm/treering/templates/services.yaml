apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
  labels: {{ include "treering.labels" . }}
spec:
  selector: {{ include "treering.labels" . }}
  ports:
    - {name: http, port: 9400, targetPort: http}
---
# Lists every pod, ready or not, for Prometheus to scrape.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-nodes
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{ include "treering.labels" . }}
  ports:
    - {name: http, port: 9400, targetPort: http}
