# The nodes that are ready, for a client's first connection.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name | quote }}
  labels: {{- include "sennit.labels" . | nindent 4 }}
spec:
  clusterIP: None
  selector: {{- include "sennit.nodeLabels" . | nindent 4 }}
  ports: {{- include "sennit.ports" . | nindent 4 }}
{{- range until (int .Values.nodes) }}
{{- $node := printf "%s-%d" $.Release.Name (add1 .) }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ $node }}
  labels: {{- include "sennit.labels" $ | nindent 4 }}
  annotations: {{ toJson $.Values.service.annotations }}
spec:
  type: {{ $.Values.service.type }}
  # A node becomes ready only by talking to the others.
  publishNotReadyAddresses: true
  selector:
    statefulset.kubernetes.io/pod-name: {{ $node }}
  ports: {{- include "sennit.ports" $ | nindent 4 }}
{{- end }}
