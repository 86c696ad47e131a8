{{/* Takes the root context and a component name. */}}
{{- define "kvfence.labels" -}}
app.kubernetes.io/name: kvfence
app.kubernetes.io/instance: {{ (index . 0).Release.Name }}
app.kubernetes.io/component: {{ index . 1 }}
{{- end }}

{{- define "kvfence.seedName" -}}
{{ .Release.Name }}.{{ .Release.Namespace }}.svc
{{- end }}

{{- define "kvfence.podSettings" -}}
automountServiceAccountToken: false
# Service links would add KVFENCE_* variables for a Service named kvfence.
enableServiceLinks: false
{{- with .Values.image.pullSecrets }}
imagePullSecrets: {{ toJson . }}
{{- end }}
securityContext:
  runAsNonRoot: true
  runAsUser: 65532
  fsGroup: 65532
  seccompProfile:
    type: RuntimeDefault
{{- end }}

{{- define "kvfence.containerSettings" -}}
image: {{ printf "%s:%s" .Values.image.repository (.Values.image.tag | default .Chart.AppVersion) | quote }}
imagePullPolicy: {{ .Values.image.pullPolicy }}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities:
    drop: [ALL]
{{- end }}

{{- define "kvfence.securityArguments" -}}
- {{ printf "--cluster-name=%s" .Values.clusterName | quote }}
- --secret-file=/etc/kvfence/secret/secret
{{- if .Values.tls.secretName }}
- --tls-certificate-file=/etc/kvfence/tls/tls.crt
- --tls-key-file=/etc/kvfence/tls/tls.key
- --tls-authority-file=/etc/kvfence/tls/ca.crt
- --tls-server-name={{ .Values.tls.serverName | default (include "kvfence.seedName" .) }}
{{- end }}
{{- end }}

{{- define "kvfence.volumeMounts" -}}
- {name: secret, mountPath: /etc/kvfence/secret, readOnly: true}
{{- if .Values.tls.secretName }}
- {name: tls, mountPath: /etc/kvfence/tls, readOnly: true}
{{- end }}
{{- end }}

{{- define "kvfence.volumes" -}}
- name: secret
  secret: {secretName: {{ quote .Values.secretName }}, defaultMode: 0440}
{{- with .Values.tls.secretName }}
- name: tls
  secret: {secretName: {{ quote . }}, defaultMode: 0440}
{{- end }}
{{- end }}
