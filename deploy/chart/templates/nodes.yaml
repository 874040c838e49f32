apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .Release.Name | quote }}
  labels: {{- include "sennit.labels" . | nindent 4 }}
spec:
  serviceName: {{ .Release.Name | quote }}
  replicas: {{ .Values.nodes }}
  # A pod has its node's name.
  ordinals: { start: 1 }
  # No node is ready before the founding, or after a power cut, until the others have started.
  podManagementPolicy: Parallel
  # A node that has just become ready has yet to get its lanes back.
  minReadySeconds: 30
  selector:
    matchLabels: {{- include "sennit.nodeLabels" . | nindent 6 }}
  template:
    metadata:
      labels: {{- include "sennit.nodeLabels" . | nindent 8 }}
      annotations: {{ merge (dict "checksum/config" (sha256sum .Values.config)) .Values.podAnnotations | toJson }}
    spec:
      {{- include "sennit.pod" . | nindent 6 }}
      {{- with .Values.serviceAccountName }}
      serviceAccountName: {{ quote . }}
      {{- end }}
      # A node hands over its lanes and finishes its requests, which can take 8 s.
      terminationGracePeriodSeconds: 30
      {{- with .Values.antiAffinityKey }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: {{ quote . }}
              labelSelector:
                matchLabels: {{- include "sennit.nodeLabels" $ | nindent 18 }}
      {{- end }}
      containers:
        - name: node
          {{- include "sennit.container" . | nindent 10 }}
          args: [node, --config, "/var/lib/sennit-config/$(POD_NAME).toml"]
          env:
            - name: POD_NAME
              valueFrom: { fieldRef: { fieldPath: metadata.name } }
          {{- with .Values.environmentSecret }}
          envFrom:
            - secretRef: { name: {{ quote . }} }
          {{- end }}
          ports:
            - { name: sennit, containerPort: 7400 }
            - { name: https, containerPort: 8400 }
            - { name: kafka, containerPort: 9400 }
          # A node answers nothing while it reads its log.
          startupProbe:
            httpGet: { path: /healthz, port: 8400, scheme: HTTPS }
            periodSeconds: 2
            timeoutSeconds: 2
            failureThreshold: 900
          livenessProbe:
            httpGet: { path: /healthz, port: 8400, scheme: HTTPS }
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: { path: /readyz, port: 8400, scheme: HTTPS }
            periodSeconds: 2
            timeoutSeconds: 2
          resources: {{ toJson .Values.resources }}
          volumeMounts:
            - { name: data, mountPath: /var/lib/sennit }
            - { name: config, mountPath: /var/lib/sennit-config, readOnly: true }
            - { name: files, mountPath: /var/lib/sennit-cluster, readOnly: true }
      volumes:
        - name: config
          configMap: { name: {{ .Release.Name | quote }} }
        - name: files
          secret: { secretName: {{ .Values.filesSecret | default .Release.Name | quote }}, defaultMode: 0440 }
  volumeClaimTemplates:
    - metadata: { name: data }
      spec:
        accessModes: [ReadWriteOnce]
        {{- with .Values.storage.className }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources:
          requests: { storage: {{ .Values.storage.size | quote }} }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name | quote }}
  labels: {{- include "sennit.labels" . | nindent 4 }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- include "sennit.nodeLabels" . | nindent 6 }}
