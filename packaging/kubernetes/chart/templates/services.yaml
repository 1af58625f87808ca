{{- if not .Values.renderCreation }}
# Gives each pod its host name.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-nodes
  labels: {{- include "epochgraph.labels" (dict "root" .) | nindent 4 }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{- include "epochgraph.labels" (dict "root" .) | nindent 4 }}
{{- range $suffix := list "" "-admin" }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ $.Release.Name }}{{ $suffix }}
  labels: {{- include "epochgraph.labels" (dict "root" $) | nindent 4 }}
  {{- if not $suffix }}
  annotations: {{ toJson $.Values.service.annotations }}
  {{- end }}
spec:
  {{- if $suffix }}
  # No gateway is ready during a bulk load or without a quorum of the sequencers.
  publishNotReadyAddresses: true
  {{- else }}
  type: {{ $.Values.service.type }}
  {{- end }}
  selector: {{- include "epochgraph.labels" (dict "root" $ "role" "server") | nindent 4 }}
  ports:
    - { name: http, port: {{ $.Values.basePort }}, targetPort: http }
    - { name: bolt, port: {{ add $.Values.basePort 1 }}, targetPort: bolt }
{{- end }}
{{- end }}
