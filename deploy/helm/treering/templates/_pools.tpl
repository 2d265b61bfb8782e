{{/*
The pools of pods, as JSON under `pools`: those with every role, and the queriers if there are any.
Each has the chart's values as they hold for it, its `name`, and the `selector` of its pods.
*/}}
{{- define "treering.pools" -}}
{{- $main := deepCopy .Values }}
{{- $_ := set $main "name" .Release.Name }}
{{- $_ := set $main "selector" (dict "app.kubernetes.io/name" "treering" "app.kubernetes.io/instance" .Release.Name) }}
{{- $_ := set $main "isAutoscaled" .Values.autoscaler.enabled }}
{{- $pools := list $main }}
{{- if .Values.queriers.replicas }}
{{- $queriers := deepCopy .Values }}
{{- range $key, $value := .Values.queriers }}
{{- $_ := set $queriers $key $value }}
{{- end }}
{{- $env := deepCopy (.Values.env | default dict) }}
{{- range $name, $value := .Values.queriers.env }}
{{- $_ := set $env $name $value }}
{{- end }}
{{- $_ := set $queriers "env" (set $env "TREERING_ROLES" "querier") }}
{{- $_ := set $queriers "name" (print .Release.Name "-queriers") }}
{{- $_ := set $queriers "selector" (dict "app.kubernetes.io/name" "treering-querier" "app.kubernetes.io/instance" .Release.Name) }}
{{- $pools = append $pools $queriers }}
{{- end }}
{{- dict "pools" $pools | toJson }}
{{- end }}

{{- define "treering.serverName" -}}
{{ .Values.tls.serverName | default (printf "%s.%s.svc" .Release.Name .Release.Namespace) }}
{{- end }}
