membershipUrl: etcd://etcd-0:2379
node:
  kind: DaemonSet
  hostNetwork: true
  nodeSelector: {nvidia.com/gpu.present: "true"}
  tolerations: [{key: nvidia.com/gpu, operator: Exists}]
  disks: [{sizeGiB: 1700, volume: {hostPath: {path: /mnt/nvme0/kvfence, type: Directory}}}]
