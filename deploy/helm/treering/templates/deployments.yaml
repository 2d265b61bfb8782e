{{- range $pool := (include "treering.pools" . | fromJson).pools }}
{{- $scheme := .tls.secret | empty | ternary "HTTP" "HTTPS" }}
{{- $asksForZone := and .zoneFromNode (not (hasKey (.env | default dict) "TREERING_ZONE")) }}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ .name }}
  labels: {{ .selector | toJson }}
spec:
  {{- if not .isAutoscaled }}
  replicas: {{ .replicas }}
  {{- else }}
  {{- with lookup "apps/v1" "Deployment" $.Release.Namespace .name }}
  # Dropping the field would cut the cluster to one pod.
  replicas: {{ .spec.replicas }}
  {{- end }}
  {{- end }}
  selector:
    matchLabels: {{ .selector | toJson }}
  minReadySeconds: 5
  strategy:
    # With a surge, the number of writers would rise, which may open an epoch.
    # In an upgrade the first new pod takes all the load: see docs/upgrading.md.
    rollingUpdate: {maxSurge: 0, maxUnavailable: 1}
  template:
    metadata:
      labels: {{ merge (dict) .selector (.podLabels | default dict) | toJson }}
      annotations: {{ .podAnnotations | toJson }}
    spec:
      serviceAccountName: {{ $.Release.Name }}
      {{- with .priorityClassName }}
      priorityClassName: {{ . | quote }}
      {{- end }}
      imagePullSecrets: {{ .imagePullSecrets | toJson }}
      nodeSelector: {{ .nodeSelector | toJson }}
      tolerations: {{ .tolerations | toJson }}
      affinity: {{ .affinity | toJson }}
      # The pause below, up to 104 s to hand over, and up to 10 s for requests in flight.
      terminationGracePeriodSeconds: 125
      enableServiceLinks: false
      automountServiceAccountToken: {{ $asksForZone }}
      securityContext:
        runAsNonRoot: true
        # The image's group, so that it can write to a volume that is given for the cache.
        fsGroup: 65532
        seccompProfile: {type: RuntimeDefault}
      topologySpreadConstraints:
        {{- range .topologySpreadConstraints }}
        {{- /* Old pods are left out, or a rolling update would fill the zones that they are leaving last. */}}
        {{- $ofPool := dict "labelSelector" (dict "matchLabels" $pool.selector) "matchLabelKeys" (list "pod-template-hash") }}
        - {{ hasKey . "labelSelector" | ternary . (merge (dict) . $ofPool) | toJson }}
        {{- end }}
      containers:
        - name: treering
          image: {{ .image | quote }}
          args: [serve]
          {{- with .storeSecret }}
          envFrom:
            - secretRef:
                name: {{ . | quote }}
          {{- end }}
          {{- $field := "valueFrom: {fieldRef: {fieldPath: %s}}" }}
          {{- $env := dict "TREERING_STORE" (required "set store, such as s3://BUCKET/PREFIX" .store) }}
          {{- $_ := set $env "TREERING_ADVERTISE" (printf $field "status.podIP" | fromYaml) }}
          {{- $_ := set $env "TREERING_CREDENTIALS" "/etc/treering/credentials.toml" }}
          {{- /* There is no CPU limit, because throttling delays acknowledgments and heartbeats. */}}
          {{- $_ := set $env "TREERING_CORES" (fromYaml "valueFrom: {resourceFieldRef: {resource: requests.cpu}}") }}
          {{- if $asksForZone }}
          {{- $_ := set $env "TREERING_ZONE_OF_NODE" (printf $field "spec.nodeName" | fromYaml) }}
          {{- end }}
          {{- if .tls.secret }}
          {{- $_ := set $env "TREERING_TLS_CERT" "/etc/treering-tls/tls.crt" }}
          {{- $_ := set $env "TREERING_TLS_KEY" "/etc/treering-tls/tls.key" }}
          {{- $_ := set $env "TREERING_TLS_CA" "/etc/treering-tls/ca.crt" }}
          {{- $_ := set $env "TREERING_TLS_SERVER_NAME" (include "treering.serverName" $) }}
          {{- end }}
          {{- range $name, $value := .env }}
          {{- $_ := set $env $name $value }}
          {{- end }}
          env:
            {{- /* A value may name a variable as $(NAME), if that comes before it. */}}
            {{- range $name, $value := $env }}
            {{- if kindIs "map" $value }}
            - name: {{ $name | quote }}
              valueFrom: {{ $value.valueFrom | toJson }}
            {{- end }}
            {{- end }}
            {{- range $name, $value := $env }}
            {{- if not (kindIs "map" $value) }}
            - name: {{ $name | quote }}
              value: {{ kindIs "string" $value | ternary $value (toJson $value) | quote }}
            {{- end }}
            {{- end }}
          ports:
            - {name: http, containerPort: 9400}
          resources:
            requests:
              cpu: {{ .cores | quote }}
              memory: {{ .memory }}
            # The node reads this limit, and shares it out.
            limits:
              memory: {{ .memory }}
          # An unready pod holds up drains and rollouts, so one that is merely busy passes.
          readinessProbe:
            httpGet: {path: "/ready?despite=relief", port: http, scheme: {{ $scheme }}}
            periodSeconds: 2
            timeoutSeconds: 2
            failureThreshold: 5
          # Not /ready: a restart does not cure an outage of the store.
          livenessProbe:
            httpGet: {path: /-/healthy, port: http, scheme: {{ $scheme }}}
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
            {{- if .tls.secret }}
            - {name: tls, mountPath: /etc/treering-tls, readOnly: true}
            {{- end }}
            {{- range .extraVolumeMounts }}
            - {{ toJson . }}
            {{- end }}
      volumes:
        {{- $cache := dict "name" "cache" "emptyDir" dict }}
        {{- range .extraVolumes }}
        {{- if eq .name "cache" }}
        {{- $cache = . }}
        {{- else }}
        - {{ toJson . }}
        {{- end }}
        {{- end }}
        - {{ toJson $cache }}
        - name: credentials
          secret:
            secretName: {{ .credentialsSecret | quote }}
        {{- with .tls.secret }}
        - name: tls
          secret:
            secretName: {{ . | quote }}
        {{- end }}
{{- end }}
