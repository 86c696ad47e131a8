{{- $values := .Values.prometheusRule | default dict }}
{{- if $values.enabled }}
apiVersion: monitoring.coreos.com/v1
kind: PrometheusRule
metadata:
  name: {{ .Release.Name }}
  labels: {{ merge (include "kvfence.objectLabels" (list . "node") | fromYaml) ($values.labels | default dict) | toJson }}
spec: {{- .Files.Get "alerts.yml" | nindent 2 }}
{{- end }}
