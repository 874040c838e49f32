# docs/KUBERNETES.md shows how to use this chart. The release's name is the region's.

image:
  # No image is published, so build one from the Dockerfile.
  name: sennit
  pullPolicy: IfNotPresent
  pullSecrets: []

# The nodes are REGION-1 to REGION-N, as in the cluster file. Drain the last before you lower this.
nodes: 5

# A Secret with cluster.toml, authority.pem, tokens.toml, and each node's NAME.pem and NAME.key. By default, the region's name.
filesSecret: ""

founding:
  # Whether `helm install` runs `sennit admin found`. Set it only for a region that has never existed.
  enabled: false
  # A Secret with admin.token, and founding.toml for a cluster's first regions.
  secret: sennit-founding
  # More flags for that command.
  flags: []

# Where this Kubernetes cluster reaches the nodes of regions that run elsewhere: a DNS name or an IPv4 address for each, in order.
#   far: [far-1.example.com, far-2.example.com, 203.0.113.3]
otherRegions: {}

# Each node has a Service of its own name. Other regions need the type LoadBalancer, unless the clusters share a network.
service:
  type: ClusterIP
  annotations: {}

storage:
  size: 100Gi
  # By default, the cluster's default class.
  className: ""

# No two nodes share a value of this label. Empty lets them share a machine, which is only for trying Sennit.
antiAffinityKey: kubernetes.io/hostname
nodeSelector: {}
tolerations: []
podAnnotations: {}
resources:
  requests: { cpu: "2", memory: 4Gi }

# For a bucket's credentials: a service account with a role, or a Secret with AWS_ variables.
serviceAccountName: ""
environmentSecret: ""

# More of each node's node.toml.
config: ""
