{{- $labels := include "kvfence.labels" (list . "node") }}
{{- if and .Values.podMonitor.enabled (not .Values.adminPeers) }}
{{- fail "podMonitor.enabled needs adminPeers, which lets Prometheus reach the admin port" }}
{{- end }}
# The admin port has no credential and shows tenant names. A policy never blocks the kubelet's probes.
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata:
  name: {{ .Release.Name }}
  labels: {{- $labels | nindent 4 }}
spec:
  podSelector:
    matchLabels: {{- $labels | nindent 6 }}
  policyTypes: [Ingress]
  ingress:
    {{- /* Policies add up, so this rule would undo one that restricts the data port. */}}
    - ports: [{port: 7401}]
      {{- with .Values.dataPeers }}
      from: {{ toJson . }}
      {{- end }}
    {{- with .Values.adminPeers }}
    - ports: [{port: 7501}]
      from: {{ toJson . }}
    {{- end }}
