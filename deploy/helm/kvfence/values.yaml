image:
  # No image is published: build deploy/Dockerfile and push it to your registry. Required.
  repository: ""
  # Defaults to the chart's appVersion.
  tag: ""
  pullPolicy: IfNotPresent
  pullSecrets: []

clusterName: default

# A Secret whose key "secret" holds the output of `kvfence secret`. Required.
secretName: ""

# etcd://HOST:PORT,HOST:PORT. If empty, the chart runs one embedded coordinator.
membershipUrl: ""

# The peers of a NetworkPolicy that may reach the admin port, which shows tenant names. Empty permits nobody. For example:
# [{namespaceSelector: {matchLabels: {kubernetes.io/metadata.name: monitoring}}}]
adminPeers: []
# The same for the data port, which needs a token. Empty permits everybody. A list must include the nodes' own pods.
dataPeers: []

tls:
  # A Secret with tls.crt, tls.key and ca.crt, as cert-manager writes it. Enables TLS.
  secretName: ""
  # The name in the certificate. Defaults to the seed name, RELEASE.NAMESPACE.svc.
  serverName: ""

node:
  replicas: 3
  # Block memory. The pod requests and is limited to this, plus 10% for the index of 4 KiB blocks, plus overheadMiB.
  memoryMiB: 4096
  overheadMiB: 512
  # The CPU request and the number of I/O threads. There is no CPU limit: throttling looks like a pause.
  cores: 2
  # The longest time in which a stopping node moves its blocks to the others. The grace period is 30 s longer.
  drainTimeoutSeconds: 45
  # Extra time between two restarts of a rolling update, after the restarted node has its blocks back.
  minReadySeconds: 0
  # An update leaves the pods with a lower index as they are. docs/upgrades.md uses this for a new protocol.
  partition: 0
  extraArgs: []
  extraEnv: []
  extraVolumes: []
  extraVolumeMounts: []
  nodeSelector: {}
  tolerations: []

podMonitor:
  # Needs the Prometheus Operator.
  enabled: false
  labels: {}
