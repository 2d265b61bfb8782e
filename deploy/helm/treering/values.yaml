# Build it from deploy/Dockerfile, and push it to your registry.
image: treering:0.5.0
imagePullSecrets: []

# Required, such as s3://BUCKET/PREFIX.
store: ""
# A secret of variables such as AWS_ACCESS_KEY_ID. Leave it empty if the service account has the rights.
storeSecret: treering-store
# A secret that holds credentials.toml. Nodes notice when it changes.
credentialsSecret: treering-credentials
serviceAccount:
  annotations: {}
# Further variables, from docs/configuration.md, such as TREERING_ALERTMANAGER.
env: {}

# Not used with the autoscaler.
replicas: 3
# For each pod. A node sizes itself by both.
cores: 4
memory: 8Gi
podAnnotations: {}
nodeSelector: {}
tolerations: []

# Keeps as many pods as the cluster wants writers. Needs KEDA.
autoscaler:
  enabled: false
  minReplicas: 3
  maxReplicas: 48
  # A Prometheus that scrapes the pods, and not Treering, which may be the one in trouble. KEDA asks
  # from its own namespace, so name it in full.
  prometheus: http://prometheus-operated.monitoring.svc.cluster.local:9090
  # Picks this cluster's pods there, each once.
  selector: job="treering"
