{{- /* Each node has its own StatefulSet, because its keys and its zone are fixed. */ -}}
{{- range (include "moefed.description" . | fromJson).nodes }}
{{- $labels := printf "%s\nmoefed-node: %q" (include "moefed.labels" $) .name }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .name }}
  labels: {{- $labels | nindent 4 }}
spec:
  replicas: 1
  serviceName: {{ .name }}
  # A RollingUpdate ignores the PodDisruptionBudget. deploy/helm/restart-nodes applies an update by evictions.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {{- $labels | nindent 6 }}
  template:
    metadata:
      labels: {{- $labels | nindent 8 }}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      imagePullSecrets: {{ toJson $.Values.imagePullSecrets }}
      nodeSelector: {{ merge (empty .zone | ternary (dict) (dict $.Values.zoneLabel .zone)) $.Values.nodeSelector | toJson }}
      tolerations: {{ toJson $.Values.tolerations }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {{- include "moefed.labels" $ | nindent 18 }}
      securityContext:
        runAsNonRoot: true
        runAsUser: 7443
        fsGroup: 7443
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: node
          image: {{ required "image is empty: build deploy/Containerfile, and pass --set image=NAME:TAG" $.Values.image | quote }}
          # The node records retired tokens beside node.toml, so that directory must be writable and persistent.
          # Links follow the Secret, so a renewed certificate needs no restart.
          command:
            - sh
            - -ec
            - |
              ln -sf /etc/moefed/* /var/lib/moefed/
              exec moefed node --config /var/lib/moefed/node.toml --log-format json
          ports:
            - {name: api, containerPort: {{ include "moefed.port" .api_address }}}
            - {name: peer, containerPort: {{ include "moefed.port" .peer_address }}}
          # The pod counts as disrupted until the node has caught up. A restart would not shorten that, nor the wait
          # for `moefed cluster init`, so this probe never gives up.
          startupProbe:
            httpGet: {scheme: HTTPS, port: api, path: /readyz/caught-up}
            periodSeconds: 2
            timeoutSeconds: 5
            failureThreshold: 2147483647
          # A later repair must not take the node out of the public Service: all nodes can repair at once.
          readinessProbe:
            httpGet: {scheme: HTTPS, port: api, path: /readyz}
            periodSeconds: 2
            timeoutSeconds: 5
            failureThreshold: 3
          # It needs no quorum, so the failure of other nodes restarts nothing.
          livenessProbe:
            httpGet: {scheme: HTTPS, port: api, path: /healthz}
            periodSeconds: 10
            timeoutSeconds: 10
            failureThreshold: 6
          resources: {{ toJson $.Values.resources }}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: credentials, mountPath: /etc/moefed, readOnly: true}
            - {name: data, mountPath: /var/lib/moefed}
            - {name: boot-record, mountPath: /dev/shm}
      volumes:
        - name: credentials
          secret: {secretName: {{ .name }}, defaultMode: 0440}
        # The boot record outlives a container, and ends with the pod. On a hostPath it would be stale once the node
        # had run on another machine.
        - name: boot-record
          emptyDir: {medium: Memory, sizeLimit: 1Mi}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $.Values.storage.className }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources:
          requests: {storage: {{ $.Values.storage.size }}}
---
# Both Services include a pod that is not ready: it becomes ready only through its peers and `moefed cluster init`.
apiVersion: v1
kind: Service
metadata:
  name: {{ .name }}
  labels: {{- $labels | nindent 4 }}
spec:
  publishNotReadyAddresses: true
  selector: {{- $labels | nindent 4 }}
  ports:
    - {name: peer, port: {{ include "moefed.port" .peer_address }}, targetPort: peer}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ .name }}-api
  labels: {{- $labels | nindent 4 }}
  annotations: {{ toJson $.Values.apiService.annotations }}
spec:
  type: {{ $.Values.apiService.type }}
  publishNotReadyAddresses: true
  selector: {{- $labels | nindent 4 }}
  ports:
    - {name: api, port: {{ include "moefed.port" .api_address }}, targetPort: api}
{{- end }}
