{{- if not .Values.renderCreation }}
{{- $port := int .Values.basePort }}
{{- range $role := list "sequencer" "server" }}
{{- range $zone := $.Values.zones }}
{{- $set := dict "root" $ "role" $role "zone" $zone }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ include "epochgraph.setName" $set }}
  labels: {{- include "epochgraph.labels" $set | nindent 4 }}
spec:
  serviceName: {{ $.Release.Name }}-nodes
  replicas: {{ (index $.Values $role).countPerZone }}
  # No pod is ready before a quorum runs.
  podManagementPolicy: Parallel
  # RollingUpdate would restart all zones at once. `deploy` restarts one at a time.
  updateStrategy:
    type: OnDelete
  selector:
    matchLabels: {{- include "epochgraph.labels" $set | nindent 6 }}
  template:
    metadata:
      labels: {{- include "epochgraph.labels" $set | nindent 8 }}
      annotations: {{ toJson $.Values.podAnnotations }}
    spec:
      {{- include "epochgraph.podSpec" $set | nindent 6 }}
      terminationGracePeriodSeconds: 60
      containers:
        - {{ include "epochgraph.container" $set | indent 10 | trim }}
          env:
            - name: POD_NAME
              valueFrom:
                fieldRef:
                  fieldPath: metadata.name
          args:
            - node
            - --config=/etc/epochgraph/cluster.toml
            - --host=$(POD_NAME).{{ include "epochgraph.podDomain" $ }}
            - --data-dir=/var/lib/epochgraph/data
            - --probe-port={{ add $port 3 }}
          ports:
            {{- if eq $role "server" }}
            - { name: http, containerPort: {{ $port }} }
            - { name: bolt, containerPort: {{ add $port 1 }} }
            - { name: peer, containerPort: {{ add $port 2 }} }
            {{- else }}
            - { name: peer, containerPort: {{ $port }} }
            {{- end }}
            - { name: probe, containerPort: {{ add $port 3 }} }
          # A sequencer reads its log before it listens.
          startupProbe:
            httpGet: { path: /livez, port: probe }
            periodSeconds: 1
            failureThreshold: 1800
          # A restart reloads the graph, so only a minute without a reply causes one.
          livenessProbe:
            httpGet: { path: /livez, port: probe }
            periodSeconds: 10
            timeoutSeconds: 10
            failureThreshold: 6
          readinessProbe:
            httpGet: { path: /readyz, port: probe }
            periodSeconds: 1
            failureThreshold: 3
      volumes:
        - name: config
          secret:
            secretName: {{ $.Release.Name }}-config
            defaultMode: 0440
  volumeClaimTemplates:
    - metadata:
        name: data
      spec: {{- include "epochgraph.claimSpec" $set | nindent 8 }}
{{- end }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $.Release.Name }}-{{ $role }}
  labels: {{- include "epochgraph.labels" (dict "root" $) | nindent 4 }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- include "epochgraph.labels" (dict "root" $ "role" $role) | nindent 6 }}
{{- end }}
{{- end }}
