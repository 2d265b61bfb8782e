# Every node runs every role and keeps nothing on disk, so this is a plain Deployment.
# docs/deployment.md has the two secrets that it needs.
apiVersion: apps/v1
kind: Deployment
metadata:
  name: treering
  labels: {app.kubernetes.io/name: treering}
spec:
  # No replicas: `kubectl scale` or the autoscaler owns the number, and no apply may change it.
  selector:
    matchLabels: {app.kubernetes.io/name: treering}
  minReadySeconds: 5
  strategy:
    # With a surge, the number of writers would rise, which may open an epoch.
    # In an upgrade the first new pod takes all the load: see docs/upgrading.md.
    rollingUpdate: {maxSurge: 0, maxUnavailable: 1}
  template:
    metadata:
      labels: {app.kubernetes.io/name: treering}
    spec:
      # The pause below, up to 104 s to hand over, and up to 10 s for requests in flight.
      terminationGracePeriodSeconds: 125
      enableServiceLinks: false
      automountServiceAccountToken: false
      securityContext:
        runAsNonRoot: true
        seccompProfile: {type: RuntimeDefault}
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: topology.kubernetes.io/zone
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app.kubernetes.io/name: treering}
        - maxSkew: 1
          topologyKey: kubernetes.io/hostname
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app.kubernetes.io/name: treering}
      containers:
        - name: treering
          image: treering:0.7.0
          args: [serve]
          envFrom:
            - secretRef: {name: treering-store}
          env:
            - name: TREERING_ADVERTISE
              valueFrom:
                fieldRef: {fieldPath: status.podIP}
            - name: TREERING_CREDENTIALS
              value: /etc/treering/credentials.toml
            # There is no CPU limit, because throttling delays acknowledgments and heartbeats.
            - name: TREERING_CORES
              valueFrom:
                resourceFieldRef: {resource: requests.cpu}
          ports:
            - {name: http, containerPort: 9400}
          resources:
            requests: {cpu: "4", memory: 8Gi}
            # The node reads this limit, and shares it out.
            limits: {memory: 8Gi}
          # An unready pod holds up drains and rollouts, so one that is merely busy passes.
          readinessProbe:
            httpGet: {path: "/ready?despite=relief", port: http}
            periodSeconds: 2
            timeoutSeconds: 2
            failureThreshold: 5
          # Not /ready: a restart does not cure an outage of the store.
          livenessProbe:
            httpGet: {path: /-/healthy, port: http}
            periodSeconds: 10
            timeoutSeconds: 5
            failureThreshold: 6
          lifecycle:
            # Lets the Service stop sending new connections before SIGTERM.
            preStop:
              exec:
                command: [sleep, "5"]
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: credentials, mountPath: /etc/treering, readOnly: true}
            - {name: cache, mountPath: /var/tmp}
      volumes:
        - {name: cache, emptyDir: {}}
        - name: credentials
          secret: {secretName: treering-credentials}
---
apiVersion: v1
kind: Service
metadata:
  name: treering
  labels: {app.kubernetes.io/name: treering}
spec:
  selector: {app.kubernetes.io/name: treering}
  ports:
    - {name: http, port: 9400, targetPort: http}
---
# Lists every pod, ready or not, for Prometheus to scrape.
apiVersion: v1
kind: Service
metadata:
  name: treering-nodes
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/name: treering}
  ports:
    - {name: http, port: 9400, targetPort: http}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: treering
spec:
  maxUnavailable: 1
  # A pod that is not ready serves nobody, so it need not hold up a drain.
  unhealthyPodEvictionPolicy: AlwaysAllow
  selector:
    matchLabels: {app.kubernetes.io/name: treering}
