{{- $labels := include "kvfence.labels" (list . "node") }}
{{- $objectLabels := include "kvfence.objectLabels" (list . "node") }}
{{- $node := .Values.node }}
{{- /* `helm upgrade --reuse-values` keeps the defaults of the previous chart, which may lack this value. */}}
{{- $drainTimeoutSeconds := int (dig "drainTimeoutSeconds" 45 $node) }}
{{- $memoryMiB := add (div (mul $node.memoryMiB 110) 100) $node.overheadMiB }}
{{- if $node.disks }}
{{- /* The default --disk-index-memory. */}}
{{- $memoryMiB = add $memoryMiB (div $node.memoryMiB 32) }}
{{- end }}
{{- $isDaemonSet := eq ($node.kind | default "StatefulSet") "DaemonSet" }}
{{- $settings := include "kvfence.reloadedSettings" . }}
{{- /* The file is mounted before it has a setting, so that a first revocation needs no restart. */}}
{{- $hasConfig := not (regexMatch "--config|KVFENCE_CONFIG" (toJson (list $node.extraArgs $node.extraEnv))) }}
{{- if and $settings (not $hasConfig) }}
{{- fail "revokedTokens and tenants cannot apply, because node.extraArgs or node.extraEnv names a configuration file and a node reads only one; set them in that file" }}
{{- end }}
{{- $config := printf "format = 2%s\n[end]\n" $settings }}
{{- if not (dig "configMarkers" true $node) }}
{{- if regexMatch "(?m)^(revoked_tokens|.tenant_disk_quota)" $settings | or $node.disks }}
{{- fail "node.configMarkers=false is for 0.3.0, which supports none of revokedTokens, tenants.diskQuotas and node.disks" }}
{{- end }}
{{- $config = printf "# Nodes refuse an empty file.%s\n" $settings }}
{{- end }}
{{- $coordinator := printf "embedded://%s-coordinator.%s.svc:7400" .Release.Name .Release.Namespace }}
# The name resolves to every node, so it is the only seed that clients need.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
  labels: {{- $objectLabels | nindent 4 }}
spec:
  clusterIP: None
  # Fenced nodes still answer ring requests.
  publishNotReadyAddresses: true
  selector: {{- $labels | nindent 4 }}
  ports:
    - {name: data, port: 7401}
---
{{- if $hasConfig }}
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name }}
  labels: {{- $objectLabels | nindent 4 }}
data:
  node.toml: {{ toJson $config }}
---
{{- end }}
# Placement hashes the node names. A StatefulSet's pod names are stable, and so are the names of a DaemonSet's hosts.
apiVersion: apps/v1
kind: {{ ternary "DaemonSet" "StatefulSet" $isDaemonSet }}
metadata:
  name: {{ .Release.Name }}
  labels: {{- $objectLabels | nindent 4 }}
spec:
  {{- if $isDaemonSet }}
  updateStrategy:
    rollingUpdate: {maxUnavailable: 1, maxSurge: 0}
  {{- else }}
  serviceName: {{ .Release.Name }}
  replicas: {{ int $node.replicas }}
  podManagementPolicy: Parallel
  updateStrategy:
    rollingUpdate:
      partition: {{ int (dig "partition" 0 $node) }}
  {{- end }}
  minReadySeconds: {{ int $node.minReadySeconds }}
  selector:
    matchLabels: {{- $labels | nindent 6 }}
  template:
    metadata: {{- include "kvfence.podMetadata" (list . "node") | nindent 6 }}
    spec:
      {{- include "kvfence.podSettings" (list . "node") | nindent 6 }}
      # After the drain, the node waits out the lease that it has advertised.
      terminationGracePeriodSeconds: {{ add $drainTimeoutSeconds 30 }}
      {{- if $node.hostNetwork }}
      hostNetwork: true
      dnsPolicy: ClusterFirstWithHostNet
      {{- end }}
      {{- if not $isDaemonSet }}
      {{- $spread := dict "maxSkew" 1 "topologyKey" "kubernetes.io/hostname" "whenUnsatisfiable" "ScheduleAnyway" }}
      topologySpreadConstraints:
        {{- range $node.topologySpreadConstraints | default (list $spread) }}
        - {{ set (deepCopy .) "labelSelector" (.labelSelector | default (dict "matchLabels" (fromYaml $labels))) | toJson }}
        {{- end }}
      {{- end }}
      {{- with $node.initContainers }}
      initContainers: {{ toJson . }}
      {{- end }}
      containers:
        - name: node
          {{- include "kvfence.containerSettings" . | nindent 10 }}
          args:
            - node
            - --name=$({{ ternary "HOST_NAME" "POD_NAME" $isDaemonSet }})
            - "--listen=[::]:7401"
            # The node removes the brackets from an IPv4 address.
            - "--advertise=[$(POD_IP)]:7401"
            - "--admin-listen=[::]:7501"
            - --memory={{ int $node.memoryMiB }}MiB
            - --threads={{ int $node.cores }}
            - --drain-timeout={{ $drainTimeoutSeconds }}s
            - {{ printf "--membership=%s" (.Values.membershipUrl | default $coordinator) | quote }}
            {{- include "kvfence.securityArguments" . | nindent 12 }}
            {{- if $hasConfig }}
            - --config=/etc/kvfence/config/node.toml
            {{- end }}
            {{- range $index, $disk := $node.disks }}
            - --disk=/var/lib/kvfence/disk-{{ $index }}/blocks:{{ int $disk.sizeGiB }}GiB
            {{- end }}
            {{- range $node.extraArgs }}
            - {{ quote . }}
            {{- end }}
          env:
            - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
            {{- if $isDaemonSet }}
            - {name: HOST_NAME, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
            {{- end }}
            {{- range $node.extraEnv }}
            - {{ toJson . }}
            {{- end }}
          ports:
            - {name: data, containerPort: 7401}
            - {name: admin, containerPort: 7501}
          # The node touches all of its block memory before it serves.
          startupProbe:
            httpGet: {path: /healthz, port: admin}
            periodSeconds: 2
            failureThreshold: 150
          livenessProbe:
            httpGet: {path: /healthz, port: admin}
            timeoutSeconds: 5
            failureThreshold: 6
          # A restarted node is ready once its blocks have come back, which paces a rolling update.
          readinessProbe:
            httpGet: {path: /readyz, port: admin}
            periodSeconds: 2
          {{- $memory := printf "%dMi" $memoryMiB }}
          {{- $resources := dict "requests" (dict "cpu" (int $node.cores) "memory" $memory) "limits" (dict "memory" $memory) }}
          resources: {{ mergeOverwrite $resources ($node.resources | default dict) | toJson }}
          volumeMounts:
            {{- include "kvfence.volumeMounts" . | nindent 12 }}
            {{- if $hasConfig }}
            - {name: config, mountPath: /etc/kvfence/config, readOnly: true}
            {{- end }}
            {{- range $index, $_ := $node.disks }}
            - {name: disk-{{ $index }}, mountPath: /var/lib/kvfence/disk-{{ $index }}}
            {{- end }}
            {{- range $node.extraVolumeMounts }}
            - {{ toJson . }}
            {{- end }}
      volumes:
        {{- include "kvfence.volumes" . | nindent 8 }}
        {{- if $hasConfig }}
        - {name: config, configMap: {name: {{ .Release.Name }}}}
        {{- end }}
        {{- $claims := list }}
        {{- range $index, $disk := $node.disks }}
        {{- $name := dict "name" (printf "disk-%d" $index) }}
        {{- if $disk.claim }}
        {{- $claims = append $claims (dict "metadata" $name "spec" (merge (dict) $disk.claim (dict "accessModes" (list "ReadWriteOnce")))) }}
        {{- else }}
        - {{ merge $name $disk.volume | toJson }}
        {{- end }}
        {{- end }}
        {{- range $node.extraVolumes }}
        - {{ toJson . }}
        {{- end }}
  {{- if and $claims $isDaemonSet }}
  {{- fail "a DaemonSet has no claims; give each of node.disks a volume, such as a hostPath" }}
  {{- else if $claims }}
  volumeClaimTemplates: {{ toJson $claims }}
  {{- end }}
{{- /* `kubectl drain` does not evict the pods of a DaemonSet. */}}
{{- if not $isDaemonSet }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name }}
  labels: {{- $objectLabels | nindent 4 }}
spec:
  maxUnavailable: 1
  unhealthyPodEvictionPolicy: AlwaysAllow
  selector:
    matchLabels: {{- $labels | nindent 6 }}
{{- end }}
