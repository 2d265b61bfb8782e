apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ .Release.Name }}
  labels: {{ include "treering.labels" . }}
spec:
  {{- if not .Values.autoscaler.enabled }}
  replicas: {{ .Values.replicas }}
  {{- else }}
  {{- with lookup "apps/v1" "Deployment" .Release.Namespace .Release.Name }}
  # Dropping the field would cut the cluster to one pod.
  replicas: {{ .spec.replicas }}
  {{- end }}
  {{- end }}
  selector:
    matchLabels: {{ include "treering.labels" . }}
  minReadySeconds: 5
  strategy:
    # With a surge, the number of writers would rise, which may open an epoch.
    # In an upgrade the first new pod takes all the load: see docs/upgrading.md.
    rollingUpdate: {maxSurge: 0, maxUnavailable: 1}
  template:
    metadata:
      labels: {{ include "treering.labels" . }}
      annotations: {{ .Values.podAnnotations | toJson }}
    spec:
      serviceAccountName: {{ .Release.Name }}
      imagePullSecrets: {{ .Values.imagePullSecrets | toJson }}
      nodeSelector: {{ .Values.nodeSelector | toJson }}
      tolerations: {{ .Values.tolerations | toJson }}
      # The pause below, up to 104 s to hand over, and up to 10 s for requests in flight.
      terminationGracePeriodSeconds: 125
      enableServiceLinks: false
      automountServiceAccountToken: false
      securityContext:
        runAsNonRoot: true
        seccompProfile: {type: RuntimeDefault}
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: kubernetes.io/hostname
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {{ include "treering.labels" . }}
      containers:
        - name: treering
          image: {{ .Values.image | quote }}
          args: [serve]
          {{- with .Values.storeSecret }}
          envFrom:
            - secretRef:
                name: {{ . }}
          {{- end }}
          env:
            - name: TREERING_STORE
              value: {{ required "set store, such as s3://BUCKET/PREFIX" .Values.store | quote }}
            - name: TREERING_ADVERTISE
              valueFrom:
                fieldRef: {fieldPath: status.podIP}
            - name: TREERING_CREDENTIALS
              value: /etc/treering/credentials.toml
            # There is no CPU limit, because throttling delays acknowledgments and heartbeats.
            - name: TREERING_CORES
              valueFrom:
                resourceFieldRef: {resource: requests.cpu}
            {{- range $name, $value := .Values.env }}
            - name: {{ $name }}
              value: {{ kindIs "string" $value | ternary $value (toJson $value) | quote }}
            {{- end }}
          ports:
            - {name: http, containerPort: 9400}
          resources:
            requests:
              cpu: {{ .Values.cores | quote }}
              memory: {{ .Values.memory }}
            # The node reads this limit, and shares it out.
            limits:
              memory: {{ .Values.memory }}
          readinessProbe:
            httpGet: {path: /ready, port: http}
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
          secret:
            secretName: {{ .Values.credentialsSecret }}
