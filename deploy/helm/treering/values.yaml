# Build it from deploy/Dockerfile, and push it to your registry.
image: treering:0.7.0
imagePullSecrets: []

# Required, such as s3://BUCKET/PREFIX.
store: ""
# A secret of variables such as AWS_ACCESS_KEY_ID. Leave it empty if the service account has the rights.
storeSecret: treering-store
# A secret that holds credentials.toml. Nodes notice when it changes.
credentialsSecret: treering-credentials
serviceAccount:
  annotations: {}
# Further variables, from docs/configuration.md. Each is a value or a valueFrom:
#   TREERING_RETENTION: 90d
#   TREERING_ALERTMANAGER: {valueFrom: {secretKeyRef: {name: alertmanager, key: url}}}
env: {}

# Each pod takes its zone from its machine's topology.kubernetes.io/zone. For that, the chart gives its
# service account the right to get nodes, which takes a ClusterRole.
zoneFromNode: true

tls:
  # A secret with tls.crt, tls.key and ca.crt, as cert-manager writes it. The port then speaks only TLS.
  secret: ""
  # The name that pods expect in each other's certificate. The default is RELEASE.NAMESPACE.svc.
  serverName: ""

# Not used with the autoscaler.
replicas: 3
# For each pod. A node sizes itself by both.
cores: 4
memory: 8Gi
podLabels: {}
podAnnotations: {}
priorityClassName: ""
nodeSelector: {}
tolerations: []
affinity: {}
# One without a labelSelector counts the pods of its own pool. None is binding, so that the pods of a
# lost zone can start in the others.
topologySpreadConstraints:
  - {topologyKey: topology.kubernetes.io/zone, maxSkew: 1, whenUnsatisfiable: ScheduleAnyway}
  - {topologyKey: kubernetes.io/hostname, maxSkew: 1, whenUnsatisfiable: ScheduleAnyway}
# A volume named `cache` replaces the emptyDir of the disk cache.
extraVolumes: []
extraVolumeMounts: []

# Pods that only run queries and rules, behind the Service RELEASE-queriers. Any value from `cores` to
# `extraVolumeMounts` may be given here too, and replaces the one above. `env` adds to it.
queriers:
  replicas: 0

# Has the Prometheus Operator scrape every pod. Queriers get the label pool="queriers".
podMonitor:
  enabled: false
  # Those by which your Prometheus picks its monitors.
  labels: {}
  # deploy/prometheus/alerts.yml and autoscaler.selector expect this one.
  job: treering
  interval: 15s

# Keeps as many pods as the cluster wants writers. Needs KEDA.
autoscaler:
  enabled: false
  minReplicas: 3
  maxReplicas: 48
  # A Prometheus that scrapes the pods, and not Treering, which may be the one in trouble. KEDA asks
  # from its own namespace, so name it in full.
  prometheus: http://prometheus-operated.monitoring.svc.cluster.local:9090
  # Picks this cluster's pods there, each once, and none of the queriers.
  selector: job="treering",pool!="queriers"
