{{- if .Values.podMonitor.enabled }}
{{- $labels := include "kvfence.labels" (list . "node") }}
apiVersion: monitoring.coreos.com/v1
kind: PodMonitor
metadata:
  name: {{ .Release.Name }}
  labels: {{ merge (include "kvfence.objectLabels" (list . "node") | fromYaml) .Values.podMonitor.labels | toJson }}
spec:
  selector:
    matchLabels: {{- $labels | nindent 6 }}
  podMetricsEndpoints:
    - port: admin
      # The alert rules select the jobs whose name starts with kvfence, and take each for one cluster.
      relabelings:
        - {action: replace, targetLabel: job, replacement: kvfence-{{ .Release.Name }}.{{ .Release.Namespace }}}
        - {action: replace, targetLabel: instance, sourceLabels: [__meta_kubernetes_pod_name]}
{{- end }}
