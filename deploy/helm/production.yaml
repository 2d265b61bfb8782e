# An example for three zones: helm install treering deploy/helm/treering -f deploy/helm/production.yaml
image: registry.example.com/treering:0.7.0
store: s3://BUCKET/PREFIX
replicas: 6
priorityClassName: telemetry
podLabels: {team: platform}
affinity:
  nodeAffinity:
    requiredDuringSchedulingIgnoredDuringExecution:
      nodeSelectorTerms:
        - matchExpressions: [{key: kubernetes.io/os, operator: In, values: [linux]}]
tls:
  secret: treering-tls
env:
  TREERING_ALERTMANAGER: {valueFrom: {secretKeyRef: {name: alertmanager, key: url}}}
  TREERING_TENANT_LIMITS: /etc/treering-limits/limits.toml
extraVolumes:
  - {name: limits, configMap: {name: treering-limits}}
  - {name: cache, emptyDir: {sizeLimit: 20Gi}}
extraVolumeMounts:
  - {name: limits, mountPath: /etc/treering-limits, readOnly: true}
queriers:
  replicas: 3
  memory: 16Gi
podMonitor:
  enabled: true
  labels: {release: prometheus}
