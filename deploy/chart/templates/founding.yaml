{{- /* It is not a hook, because `helm install --wait` runs those only once the nodes are ready. */}}
{{- if and .Values.founding.enabled .Release.IsInstall }}
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ .Release.Name }}-founding
  labels: {{- include "sennit.labels" . | nindent 4 }}
spec:
  # It fails until every node is up. It must not linger, or it could one day found a region whose disks had gone missing.
  backoffLimit: 100
  activeDeadlineSeconds: 1800
  template:
    metadata:
      labels: {{- include "sennit.labels" . | nindent 8 }}
    spec:
      {{- include "sennit.pod" . | nindent 6 }}
      restartPolicy: OnFailure
      containers:
        - name: founding
          {{- include "sennit.container" . | nindent 10 }}
          args: {{ concat (list "admin" "found" "--region" .Release.Name) .Values.founding.flags | toJson }}
          env:
            - { name: SENNIT_CLUSTER, value: /var/lib/sennit-cluster/cluster.toml }
            - name: SENNIT_TOKEN
              valueFrom: { secretKeyRef: { name: {{ .Values.founding.secret | quote }}, key: admin.token } }
          volumeMounts:
            - { name: files, mountPath: /var/lib/sennit-cluster, readOnly: true }
      volumes:
        - name: files
          projected:
            defaultMode: 0440
            sources:
              - secret:
                  name: {{ .Values.filesSecret | default .Release.Name | quote }}
                  items: [{ key: cluster.toml, path: cluster.toml }, { key: authority.pem, path: authority.pem }]
              - secret: { name: {{ .Values.founding.secret | quote }} }
{{- end }}
