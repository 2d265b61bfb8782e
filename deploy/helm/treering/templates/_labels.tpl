{{- define "treering.labels" -}}
{{ dict "app.kubernetes.io/name" "treering" "app.kubernetes.io/instance" .Release.Name | toJson }}
{{- end }}
