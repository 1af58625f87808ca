apiVersion: v2
name: epochgraph
description: A distributed graph store with snapshot-consistent queries
type: application
version: 0.3.1
appVersion: 0.3.1
kubeVersion: ">=1.25.0-0"
