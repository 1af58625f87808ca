{{- if .Values.renderCreation }}
{{- range $zone := .Values.zones }}
{{- $set := dict "root" $ "role" "sequencer" "zone" $zone }}
{{- $job := dict "root" $ "role" "init" "zone" $zone }}
{{- range $index := until (int $.Values.sequencer.countPerZone) }}
{{- $pod := printf "%s-%d" (include "epochgraph.setName" $set) $index }}
---
# The StatefulSet later finds it by its name.
apiVersion: v1
kind: PersistentVolumeClaim
metadata:
  name: data-{{ $pod }}
  labels: {{- include "epochgraph.labels" $set | nindent 4 }}
spec: {{- include "epochgraph.claimSpec" $set | nindent 2 }}
---
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ $pod }}-init
  labels: {{- include "epochgraph.labels" $job | nindent 4 }}
spec:
  backoffLimit: 1
  template:
    metadata:
      labels: {{- include "epochgraph.labels" $job | nindent 8 }}
    spec:
      {{- include "epochgraph.podSpec" $job | nindent 6 }}
      restartPolicy: Never
      containers:
        - {{ include "epochgraph.container" $set | indent 10 | trim }}
          args:
            - init
            - --config=/etc/epochgraph/cluster.toml
            - --host={{ $pod }}.{{ include "epochgraph.podDomain" $ }}
            - --data-dir=/var/lib/epochgraph/data
            - --skip-formatted
      volumes:
        # It exists only until the cluster's first start, so this Job cannot run later.
        - name: config
          secret:
            secretName: {{ $.Release.Name }}-pending
            defaultMode: 0440
            items:
              - { key: cluster.toml, path: cluster.toml }
        - name: data
          persistentVolumeClaim:
            claimName: data-{{ $pod }}
{{- end }}
{{- end }}
{{- end }}
