{{/* The checked description, as JSON. */}}
{{- define "moefed.description" -}}
{{- $description := required "description is empty: pass --set-file description=cluster.toml" .Values.description | fromToml -}}
{{- if not $description.nodes -}}
  {{- fail (printf "description has no [[nodes]], or is invalid TOML: %s" (default "" $description.Error)) -}}
{{- end -}}
{{- range $description.nodes -}}
  {{- $host := printf "%s.%s.svc" .name $.Release.Namespace -}}
  {{- if not (hasPrefix $host .peer_address) -}}
    {{- fail (printf "peer_address of node %s is %s, expected the host %s" .name .peer_address $host) -}}
  {{- end -}}
  {{- if or .data_directory .api_listen_address .peer_listen_address -}}
    {{- fail (printf "node %s has data_directory, api_listen_address or peer_listen_address, expected none of them" .name) -}}
  {{- end -}}
{{- end -}}
{{- toJson $description -}}
{{- end -}}

{{- define "moefed.labels" -}}
app.kubernetes.io/name: moefed
app.kubernetes.io/instance: {{ .Release.Name | quote }}
{{- end -}}

{{/* The port of a host:port. */}}
{{- define "moefed.port" -}}
{{- splitList ":" . | last -}}
{{- end -}}
