{{- if .Values.renderCreation }}
{{- $creation := .Values.creation }}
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
    --sequencers={{ mul .Values.sequencer.countPerZone (len .Values.zones) }}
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
    {{- range $name, $value := $creation.settings }}
    --set={{ $name }}={{ ternary $value (toJson $value) (kindIs "string" $value) }}
    {{- end }}
{{- end }}
