image:
  # No image is published: build deploy/Dockerfile and push it to your registry. Required.
  repository: ""
  # Defaults to the chart's appVersion.
  tag: ""
  # sha256:HEX. It takes precedence over the tag.
  digest: ""
  pullPolicy: IfNotPresent
  pullSecrets: []

clusterName: default

# Labels for every object and pod.
commonLabels: {}

# A Secret whose key "secret" holds the output of `kvfence secret`. Required.
secretName: ""

# The ids of tokens that the nodes refuse, in quotes. A change applies without a restart.
revokedTokens: []

# etcd://HOST:PORT,HOST:PORT. If empty, the chart runs one embedded coordinator.
membershipUrl: ""

# The peers of a NetworkPolicy that may reach the admin port, which shows tenant names. Empty permits nobody. For example:
# [{namespaceSelector: {matchLabels: {kubernetes.io/metadata.name: monitoring}}}]
adminPeers: []
# The same for the data port, which needs a token. Empty permits everybody. The nodes always reach each other.
dataPeers: []

tls:
  # A Secret with tls.crt, tls.key and ca.crt, as cert-manager writes it. Enables TLS.
  secretName: ""
  # The name in the certificate. Defaults to the seed name, RELEASE.NAMESPACE.svc.
  serverName: ""

# Limits for each node, as in docs/tenants.md. Changes apply without a restart, once the kubelet has updated the file.
tenants:
  # Such as 8GiB and 24h.
  defaultQuota: ""
  defaultMaxAge: ""
  # By tenant, such as {acme: 16GiB}. "" removes an entry, which null does not do with --reuse-values.
  quotas: {}
  maxAges: {}
  diskQuotas: {}

node:
  # A DaemonSet runs one node on each host that nodeSelector and affinity permit, and ignores replicas, partition and topologySpreadConstraints.
  kind: StatefulSet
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
  # The markers in the nodes' configuration file. 0.3.0 refuses them, so a rollback needs false. No limit can then be removed without a restart.
  configMarkers: true
  # One entry for each drive, with the size of the node's file on it. Leave room for the index that a restart writes.
  #   {sizeGiB: 1700, claim: {storageClassName: local-nvme, resources: {requests: {storage: 1750Gi}}}}
  #   {sizeGiB: 1700, volume: {hostPath: {path: /mnt/nvme0/kvfence, type: Directory}}}   # writable for user 65532
  disks: []
  # No NetworkPolicy applies then, so restrict the admin port 7501 in the hosts' firewall.
  hostNetwork: false
  # Merged over the computed requests and limit.
  resources: {}
  # By default the pods spread over hosts. A constraint without a labelSelector gets the nodes' own.
  topologySpreadConstraints: []
  initContainers: []
  # Flags of `kvfence node`, as in docs/configuration.md. A --config here excludes revokedTokens and tenants.
  extraArgs: []
  extraEnv: []
  extraVolumes: []
  extraVolumeMounts: []
  nodeSelector: {}
  tolerations: []
  affinity: {}
  priorityClassName: ""
  serviceAccountName: ""
  podLabels: {}
  podAnnotations: {}
  # Merged over the default, which runs as user 65532.
  podSecurityContext: {}

# The embedded coordinator's pod. It accepts resources, and the settings from nodeSelector on, as above.
coordinator: {}

podMonitor:
  # Needs the Prometheus Operator.
  enabled: false
  labels: {}

# The alert rules. They cover every kvfence job, so enable them in one release for each Prometheus.
prometheusRule:
  enabled: false
  labels: {}
