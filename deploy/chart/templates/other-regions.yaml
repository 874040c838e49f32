{{- /* Gives each node of another region the name here that it has in its own Kubernetes cluster. */}}
{{- range $region, $hosts := omit .Values.otherRegions .Release.Name }}
{{- range $index, $host := $hosts }}
{{- $node := printf "%s-%d" $region (add1 $index) }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ $node }}
  labels: {{- include "sennit.labels" $ | nindent 4 }}
spec:
  ports: {{- include "sennit.ports" $ | nindent 4 }}
{{- if regexMatch "^[0-9.]+$" $host }}
---
apiVersion: discovery.k8s.io/v1
kind: EndpointSlice
metadata:
  name: {{ $node }}
  labels:
    {{- include "sennit.labels" $ | nindent 4 }}
    kubernetes.io/service-name: {{ $node }}
    endpointslice.kubernetes.io/managed-by: helm
addressType: IPv4
endpoints:
  - addresses: [{{ quote $host }}]
ports: {{- include "sennit.ports" $ | nindent 2 }}
{{- else }}
  type: ExternalName
  externalName: {{ quote $host }}
{{- end }}
{{- end }}
{{- end }}
