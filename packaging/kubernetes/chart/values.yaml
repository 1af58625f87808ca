image:
  # Required: where you have pushed the image of scripts/image.
  repository: ""
  # The chart's appVersion by default.
  tag: ""
  pullSecrets: []

# Required: three or more values of the node label `zoneLabel`. Each is a failure domain.
zones: []
zoneLabel: topology.kubernetes.io/zone
clusterDomain: cluster.local
# A server uses this port for HTTP, and the next three for Bolt, its peers and the probes.
basePort: 7474

# These are read only when the cluster is created. Later, edit cluster.toml in its Secret.
creation:
  partitions: 60
  replicas: 3
  # Further names of the gateways, such as a load balancer's.
  certificateHosts: []
  listenHost: 0.0.0.0
  # Without a CPU limit, worker_threads and compute_threads default to what suits the server's CPU request.
  settings:
    # Covers the removal of a terminating pod from the Service, and from the Bolt drivers' routing tables.
    shutdown_delay_ms: 11000

# No two sequencers share a Kubernetes node. A cluster has at most nine, so five zones need countPerZone: 1.
sequencer:
  countPerZone: 2
  volumeSize: 50Gi
  storageClass: ""
  resources:
    requests: { cpu: 4, memory: 4Gi }
    limits: { memory: 4Gi }

# A server has the gateway and storage roles.
server:
  countPerZone: 1
  volumeSize: 100Gi
  storageClass: ""
  resources:
    requests: { cpu: 8, memory: 32Gi }
    limits: { memory: 32Gi }

service:
  type: ClusterIP
  annotations: {}

nodeSelector: {}
tolerations: []
# Change one to make `deploy` restart all pods.
podAnnotations: {}

# Set by `deploy`: renders the objects that create the cluster instead of those that run it.
renderCreation: false
