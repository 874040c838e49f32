{{- define "sennit.labels" -}}
app.kubernetes.io/name: sennit
app.kubernetes.io/instance: {{ .Release.Name | quote }}
{{- end }}

{{- define "sennit.nodeLabels" -}}
{{ include "sennit.labels" . }}
app.kubernetes.io/component: node
{{- end }}

{{- define "sennit.ports" -}}
- { name: sennit, port: 7400 }
- { name: https, port: 8400 }
- { name: kafka, port: 9400 }
{{- end }}

{{/* What every pod has. The user is the Dockerfile's. A Service named sennit would set SENNIT_ variables. */}}
{{- define "sennit.pod" -}}
enableServiceLinks: false
imagePullSecrets: {{ toJson .Values.image.pullSecrets }}
nodeSelector: {{ toJson .Values.nodeSelector }}
tolerations: {{ toJson .Values.tolerations }}
securityContext:
  runAsNonRoot: true
  runAsUser: 10001
  fsGroup: 10001
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: { type: RuntimeDefault }
{{- end }}

{{- define "sennit.container" -}}
image: {{ .Values.image.name | quote }}
imagePullPolicy: {{ .Values.image.pullPolicy }}
command: [sennit]
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: { drop: [ALL] }
{{- end }}
