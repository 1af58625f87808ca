{{/* Each template takes a dict with `root`, which is the chart's context, `role` and `zone`. */}}

{{- define "epochgraph.setName" -}}
{{- $name := printf "%s-%s-%s" .root.Release.Name .role .zone -}}
{{- if gt (len $name) 52 -}}
{{- fail (printf "the StatefulSet name %s exceeds 52 characters; shorten the release name" $name) -}}
{{- end -}}
{{- $name -}}
{{- end -}}

{{/* Takes the chart's context. A pod's host name is its name, a dot and this domain. */}}
{{- define "epochgraph.podDomain" -}}
{{ .Release.Name }}-nodes.{{ .Release.Namespace }}.svc.{{ .Values.clusterDomain }}
{{- end -}}

{{/* `role` and `zone` are optional. */}}
{{- define "epochgraph.labels" -}}
app.kubernetes.io/name: epochgraph
app.kubernetes.io/instance: {{ .root.Release.Name | quote }}
{{- with .role }}
app.kubernetes.io/component: {{ . }}
{{- end }}
{{- with .zone }}
epochgraph/zone: {{ . | quote }}
{{- end }}
{{- end -}}

{{- define "epochgraph.claimSpec" -}}
{{- $values := index .root.Values .role -}}
accessModes: [ReadWriteOnce]
{{- with $values.storageClass }}
storageClassName: {{ . | quote }}
{{- end }}
resources:
  requests:
    storage: {{ $values.volumeSize }}
{{- end -}}

{{/* The fields that the pods of the StatefulSets and the Jobs share. */}}
{{- define "epochgraph.podSpec" -}}
{{- $values := .root.Values -}}
automountServiceAccountToken: false
enableServiceLinks: false
securityContext:
  runAsNonRoot: true
  runAsUser: 10001
  runAsGroup: 10001
  fsGroup: 10001
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile:
    type: RuntimeDefault
nodeSelector: {{ merge (dict $values.zoneLabel .zone) $values.nodeSelector | toJson }}
tolerations: {{ toJson $values.tolerations }}
{{- with $values.image.pullSecrets }}
imagePullSecrets:
  {{- range . }}
  - name: {{ quote . }}
  {{- end }}
{{- end }}
{{- if ne .role "server" }}
affinity:
  podAntiAffinity:
    requiredDuringSchedulingIgnoredDuringExecution:
      - topologyKey: kubernetes.io/hostname
        labelSelector:
          matchLabels: {{- include "epochgraph.labels" (omit . "zone") | nindent 12 }}
{{- end }}
{{- end -}}

{{- define "epochgraph.container" -}}
name: epochgraph
image: {{ printf "%s:%s" .root.Values.image.repository (.root.Values.image.tag | default .root.Chart.AppVersion) | quote }}
resources: {{ toJson (index .root.Values .role).resources }}
terminationMessagePolicy: FallbackToLogsOnError
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities:
    drop: [ALL]
volumeMounts:
  - { name: config, mountPath: /etc/epochgraph, readOnly: true }
  - { name: data, mountPath: /var/lib/epochgraph }
{{- end -}}
