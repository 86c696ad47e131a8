{{/* Takes the root context and a component name. */}}
{{- define "kvfence.labels" -}}
app.kubernetes.io/name: kvfence
app.kubernetes.io/instance: {{ (index . 0).Release.Name }}
app.kubernetes.io/component: {{ index . 1 }}
{{- end }}

{{/* The same with `commonLabels`, which must not enter a selector. */}}
{{- define "kvfence.objectLabels" -}}
{{ merge (include "kvfence.labels" . | fromYaml) ((index . 0).Values.commonLabels | default dict) | toYaml }}
{{- end }}

{{/* Takes the root context and a component name. */}}
{{- define "kvfence.podMetadata" -}}
{{- $values := get (index . 0).Values (index . 1) | default dict -}}
labels: {{ merge (include "kvfence.objectLabels" . | fromYaml) ($values.podLabels | default dict) | toJson }}
{{- with $values.podAnnotations }}
annotations: {{ toJson . }}
{{- end }}
{{- end }}

{{- define "kvfence.seedName" -}}
{{ .Release.Name }}.{{ .Release.Namespace }}.svc
{{- end }}

{{/* Takes the root context and a component name. */}}
{{- define "kvfence.podSettings" -}}
{{- $values := get (index . 0).Values (index . 1) | default dict -}}
automountServiceAccountToken: false
# Service links would add KVFENCE_* variables for a Service named kvfence.
enableServiceLinks: false
{{- with (index . 0).Values.image.pullSecrets }}
imagePullSecrets: {{ toJson . }}
{{- end }}
{{- range $key := list "affinity" "nodeSelector" "tolerations" "priorityClassName" "serviceAccountName" }}
{{- with get $values $key }}
{{ $key }}: {{ toJson . }}
{{- end }}
{{- end }}
{{- $security := dict "runAsNonRoot" true "runAsUser" 65532 "fsGroup" 65532 "seccompProfile" (dict "type" "RuntimeDefault") }}
securityContext: {{ mergeOverwrite $security ($values.podSecurityContext | default dict) | toJson }}
{{- end }}

{{- define "kvfence.containerSettings" -}}
{{- $image := .Values.image }}
{{- if $image.digest }}
image: {{ printf "%s@%s" $image.repository $image.digest | quote }}
{{- else }}
image: {{ printf "%s:%s" $image.repository ($image.tag | default .Chart.AppVersion) | quote }}
{{- end }}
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

{{/* The keys of the nodes' configuration file. */}}
{{- define "kvfence.reloadedSettings" -}}
{{- with .Values.revokedTokens }}
revoked_tokens = {{ toJson . }}
{{- end }}
{{- $tenants := .Values.tenants | default dict }}
{{- range $key, $value := dict "default_tenant_quota" $tenants.defaultQuota "default_tenant_max_age" $tenants.defaultMaxAge }}
{{- with $value }}
{{ $key }} = {{ toJson . }}
{{- end }}
{{- end }}
{{- range $table, $limits := dict "tenant_quota" $tenants.quotas "tenant_max_age" $tenants.maxAges "tenant_disk_quota" $tenants.diskQuotas }}
{{- if compact (values ($limits | default dict)) }}
[{{ $table }}]
{{- range $tenant, $limit := $limits }}
{{- with $limit }}
{{ toJson $tenant }} = {{ toJson . }}
{{- end }}
{{- end }}
{{- end }}
{{- end }}
{{- end }}
