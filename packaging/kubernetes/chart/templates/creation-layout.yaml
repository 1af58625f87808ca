{{- if .Values.renderCreation }}
{{- $creation := .Values.creation }}
{{- $sequencerCount := mul .Values.sequencer.countPerZone (len .Values.zones) }}
{{- if gt $sequencerCount 9 }}
{{- fail (printf "sequencer.countPerZone times the number of zones is %d, above the maximum of 9 sequencers" $sequencerCount) }}
{{- end }}
{{- /* Without a CPU limit, a server would size its threads for the whole Kubernetes node. */}}
{{- $settings := dict }}
{{- $request := dig "requests" "cpu" "" .Values.server.resources | toString }}
{{- if and $request (not (dig "limits" "cpu" "" .Values.server.resources)) }}
{{- $cpuCount := divf (trimSuffix "m" $request) (ternary 1000 1 (hasSuffix "m" $request)) | int }}
{{- $_ := set $settings "worker_threads" (ternary 0 (min 64 (div (mul $cpuCount 3) 4)) (lt $cpuCount 3)) }}
{{- $_ = set $settings "compute_threads" (max 4 $cpuCount) }}
{{- end }}
{{- range $name, $value := $creation.settings }}
{{- $_ := set $settings $name $value }}
{{- end }}
# The input of `epochgraph config generate`. `deploy` reads it, and does not install it.
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name }}-layout
data:
  hosts: |
    {{- range $role, $nodeRoles := dict "sequencer" "sequencer" "server" "gateway,storage" }}
    {{- range $index := until (int (index $.Values $role).countPerZone) }}
    {{- range $zone := $.Values.zones }}
    {{ include "epochgraph.setName" (dict "root" $ "role" $role "zone" $zone) }}-{{ $index }}.{{ include "epochgraph.podDomain" $ }} {{ $zone }} {{ $nodeRoles }}
    {{- end }}
    {{- end }}
    {{- end }}
  options: |
    --partitions={{ $creation.partitions }}
    --replicas={{ $creation.replicas }}
    --sequencers={{ $sequencerCount }}
    --base-port={{ .Values.basePort }}
    --listen-host={{ $creation.listenHost }}
    {{- range $service := list .Release.Name (print .Release.Name "-admin") }}
    --certificate-host={{ $service }}
    --certificate-host={{ $service }}.{{ $.Release.Namespace }}
    --certificate-host={{ $service }}.{{ $.Release.Namespace }}.svc
    --certificate-host={{ $service }}.{{ $.Release.Namespace }}.svc.{{ $.Values.clusterDomain }}
    {{- end }}
    {{- range append $creation.certificateHosts "localhost" }}
    --certificate-host={{ . }}
    {{- end }}
    {{- range $name, $value := $settings }}
    --set={{ $name }}={{ ternary $value (toJson $value) (kindIs "string" $value) }}
    {{- end }}
{{- end }}
