apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name | quote }}
  labels: {{- include "sennit.labels" . | nindent 4 }}
data:
  {{- range until (int .Values.nodes) }}
  {{- $node := printf "%s-%d" $.Release.Name (add1 .) }}
  {{ $node }}.toml: |
    name = "{{ $node }}"
    data = "/var/lib/sennit"
    cluster = "/var/lib/sennit-cluster/cluster.toml"
    tokens = "/var/lib/sennit-cluster/tokens.toml"
    tls = { certificate = "/var/lib/sennit-cluster/{{ $node }}.pem", key = "/var/lib/sennit-cluster/{{ $node }}.key" }
    listen = "0.0.0.0:7400"
    http_listen = "0.0.0.0:8400"
    kafka_listen = "0.0.0.0:9400"
    {{- $.Values.config | nindent 4 }}
  {{- end }}
