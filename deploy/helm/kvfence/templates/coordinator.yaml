{{- if not .Values.membershipUrl }}
{{- $labels := include "kvfence.labels" (list . "coordinator") }}
{{- $objectLabels := include "kvfence.objectLabels" (list . "coordinator") }}
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-coordinator
  labels: {{- $objectLabels | nindent 4 }}
spec:
  selector: {{- $labels | nindent 4 }}
  ports:
    - {name: membership, port: 7400}
---
# Two coordinators would form two rings. Unlike a Deployment, a StatefulSet never runs a second pod.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .Release.Name }}-coordinator
  labels: {{- $objectLabels | nindent 4 }}
spec:
  serviceName: {{ .Release.Name }}-coordinator
  replicas: 1
  selector:
    matchLabels: {{- $labels | nindent 6 }}
  template:
    metadata: {{- include "kvfence.podMetadata" (list . "coordinator") | nindent 6 }}
    spec:
      {{- include "kvfence.podSettings" (list . "coordinator") | nindent 6 }}
      containers:
        - name: coordinator
          {{- include "kvfence.containerSettings" . | nindent 10 }}
          args:
            - coordinator
            - "--listen=[::]:7400"
            {{- include "kvfence.securityArguments" . | nindent 12 }}
          ports:
            - {name: membership, containerPort: 7400}
          readinessProbe:
            tcpSocket: {port: membership}
            periodSeconds: 2
          {{- $resources := dict "requests" (dict "cpu" "250m" "memory" "256Mi") "limits" (dict "memory" "256Mi") }}
          resources: {{ mergeOverwrite $resources (dig "resources" dict (.Values.coordinator | default dict)) | toJson }}
          volumeMounts: {{- include "kvfence.volumeMounts" . | nindent 12 }}
      volumes: {{- include "kvfence.volumes" . | nindent 8 }}
{{- end }}
