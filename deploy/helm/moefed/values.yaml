# The text of the cluster's description: --set-file description=cluster.toml
description: ""
# Built from deploy/Containerfile.
image: ""
imagePullSecrets: []
storage:
  size: 500Gi
  # Needs volumeBindingMode WaitForFirstConsumer, so that a volume is created in its node's zone. Empty is the default class.
  className: ""
# A node sizes its memory by the limit; see docs/sizing.md.
resources:
  requests: {cpu: 4, memory: 16Gi}
  limits: {memory: 16Gi}
# The label of a machine whose value is a node's zone.
zoneLabel: topology.kubernetes.io/zone
nodeSelector: {}
tolerations: []
# The Service behind the description's public_address.
publicService:
  type: LoadBalancer
  annotations: {}
# The Service NAME-api behind each api_address. Use LoadBalancer if operators or sites connect to it from outside.
apiService:
  type: ClusterIP
  annotations: {}
