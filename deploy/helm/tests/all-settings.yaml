image: {digest: "sha256:0123456789abcdef0123456789abcdef0123456789abcdef0123456789abcdef"}
commonLabels: {team: inference}
tls: {secretName: tls}
adminPeers: [{ipBlock: {cidr: 192.0.2.0/24}}]
dataPeers: [{podSelector: {matchLabels: {app: engine}}}]
revokedTokens: ["0123456789abcdef", "1234567890123456"]
tenants:
  defaultQuota: 1GiB
  defaultMaxAge: 7d
  quotas: {acme: 2GiB, 'a "quoted" name': 16MiB}
  maxAges: {acme: 24h}
  diskQuotas: {acme: 100GiB}
node:
  disks:
    - {sizeGiB: 1700, claim: {storageClassName: local-nvme, resources: {requests: {storage: 1750Gi}}}}
    - {sizeGiB: 100, volume: {emptyDir: {}}}
  resources: {requests: {ephemeral-storage: 110Gi}}
  topologySpreadConstraints: [{maxSkew: 1, topologyKey: example.com/rack, whenUnsatisfiable: DoNotSchedule}]
  affinity:
    nodeAffinity:
      requiredDuringSchedulingIgnoredDuringExecution:
        nodeSelectorTerms: [{matchExpressions: [{key: example.com/cache, operator: Exists}]}]
  priorityClassName: cache
  podLabels: {tier: cache}
  podAnnotations: {sidecar.istio.io/inject: "false"}
  podSecurityContext: {runAsUser: 1000}
coordinator:
  resources: {limits: {memory: 512Mi}}
  tolerations: [{key: example.com/cache, operator: Exists}]
