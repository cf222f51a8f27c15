{{- $description := include "moefed.description" . | fromJson -}}
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "moefed.labels" . | nindent 4 }}
spec:
  # maxUnavailable would count only the StatefulSets that have a pod, and so overlook a node whose pod is missing.
  minAvailable: {{ sub (len $description.nodes) 1 }}
  selector:
    matchLabels: {{- include "moefed.labels" . | nindent 6 }}
{{- with $description.public_address }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ $.Release.Name }}
  labels: {{- include "moefed.labels" $ | nindent 4 }}
  annotations: {{ toJson $.Values.publicService.annotations }}
spec:
  type: {{ $.Values.publicService.type }}
  selector: {{- include "moefed.labels" $ | nindent 4 }}
  ports:
    - {name: api, port: {{ include "moefed.port" . }}, targetPort: api}
{{- end }}
