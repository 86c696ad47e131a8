{{- $labels := include "kvfence.labels" (list . "node") }}
{{- $node := .Values.node }}
{{- /* `helm upgrade --reuse-values` keeps the defaults of the previous chart, which may lack this value. */}}
{{- $drainTimeoutSeconds := int (dig "drainTimeoutSeconds" 45 $node) }}
{{- $memoryMiB := add (div (mul $node.memoryMiB 110) 100) $node.overheadMiB }}
{{- $coordinator := printf "embedded://%s-coordinator.%s.svc:7400" .Release.Name .Release.Namespace }}
# The name resolves to every node, so it is the only seed that clients need.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
  labels: {{- $labels | nindent 4 }}
spec:
  clusterIP: None
  # Fenced nodes still answer ring requests.
  publishNotReadyAddresses: true
  selector: {{- $labels | nindent 4 }}
  ports:
    - {name: data, port: 7401}
---
# Placement hashes the node names, which a StatefulSet keeps stable.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .Release.Name }}
  labels: {{- $labels | nindent 4 }}
spec:
  serviceName: {{ .Release.Name }}
  replicas: {{ int $node.replicas }}
  podManagementPolicy: Parallel
  updateStrategy:
    rollingUpdate:
      partition: {{ int (dig "partition" 0 $node) }}
  minReadySeconds: {{ int $node.minReadySeconds }}
  selector:
    matchLabels: {{- $labels | nindent 6 }}
  template:
    metadata:
      labels: {{- $labels | nindent 8 }}
    spec:
      {{- include "kvfence.podSettings" . | nindent 6 }}
      # After the drain, the node waits out the lease that it has advertised.
      terminationGracePeriodSeconds: {{ add $drainTimeoutSeconds 30 }}
      nodeSelector: {{ toJson $node.nodeSelector }}
      tolerations: {{ toJson $node.tolerations }}
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: kubernetes.io/hostname
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {{- $labels | nindent 14 }}
      containers:
        - name: node
          {{- include "kvfence.containerSettings" . | nindent 10 }}
          args:
            - node
            - --name=$(POD_NAME)
            - "--listen=[::]:7401"
            # The node removes the brackets from an IPv4 address.
            - "--advertise=[$(POD_IP)]:7401"
            - "--admin-listen=[::]:7501"
            - --memory={{ int $node.memoryMiB }}MiB
            - --threads={{ int $node.cores }}
            - --drain-timeout={{ $drainTimeoutSeconds }}s
            - {{ printf "--membership=%s" (.Values.membershipUrl | default $coordinator) | quote }}
            {{- include "kvfence.securityArguments" . | nindent 12 }}
            {{- range $node.extraArgs }}
            - {{ quote . }}
            {{- end }}
          env:
            - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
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
          resources:
            requests:
              cpu: {{ int $node.cores }}
              memory: {{ $memoryMiB }}Mi
            limits:
              memory: {{ $memoryMiB }}Mi
          volumeMounts:
            {{- include "kvfence.volumeMounts" . | nindent 12 }}
            {{- range $node.extraVolumeMounts }}
            - {{ toJson . }}
            {{- end }}
      volumes:
        {{- include "kvfence.volumes" . | nindent 8 }}
        {{- range $node.extraVolumes }}
        - {{ toJson . }}
        {{- end }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name }}
  labels: {{- $labels | nindent 4 }}
spec:
  maxUnavailable: 1
  unhealthyPodEvictionPolicy: AlwaysAllow
  selector:
    matchLabels: {{- $labels | nindent 6 }}
