{{- $labels := include "kvfence.labels" (list . "node") }}
{{- $objectLabels := include "kvfence.objectLabels" (list . "node") }}
{{- if .Values.node.hostNetwork }}
{{- /* A plugin may apply a policy to such pods, but no selector matches their traffic to each other. */}}
{{- if or .Values.dataPeers .Values.adminPeers }}
{{- fail "dataPeers and adminPeers cannot apply with node.hostNetwork; restrict ports 7401 and 7501 in the hosts' firewall" }}
{{- end }}
{{- else }}
{{- if and .Values.podMonitor.enabled (not .Values.adminPeers) }}
{{- fail "podMonitor.enabled needs adminPeers, which lets Prometheus reach the admin port" }}
{{- end }}
# The admin port has no credential and shows tenant names. A policy never blocks the kubelet's probes.
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata:
  name: {{ .Release.Name }}
  labels: {{- $objectLabels | nindent 4 }}
spec:
  podSelector:
    matchLabels: {{- $labels | nindent 6 }}
  policyTypes: [Ingress]
  ingress:
    {{- /* Policies add up, so this rule would undo one that restricts the data port. */}}
    - ports: [{port: 7401}]
      {{- with .Values.dataPeers }}
      {{- /* Nodes move blocks to each other, and check each other's address. */}}
      from: {{ append . (dict "podSelector" (dict "matchLabels" (fromYaml $labels))) | toJson }}
      {{- end }}
    {{- with .Values.adminPeers }}
    - ports: [{port: 7501}]
      from: {{ toJson . }}
    {{- end }}
{{- end }}
