# Three regions of four nodes on one machine, with TLS and tokens. It is for trying Sennit: every container can read
# every key. docs/INSTALL.md says how far this file has been tested.
#
#   docker compose -f deploy/compose.yaml up --build --detach
#   docker compose -f deploy/compose.yaml run --rm cli admin found --bucket none    # the first time only
#   docker compose -f deploy/compose.yaml run --rm cli status --wait 60
#   docker compose -f deploy/compose.yaml run --rm cli append --shard 3 hello
#   docker compose -f deploy/compose.yaml run --rm cli read --shard 3 --region far

x-node: &node
  image: sennit
  pull_policy: never
  restart: unless-stopped
  # A node hands over its lanes before it exits.
  stop_grace_period: 30s
  # It is not /readyz, which fails until the founding, so `up --wait` would never return.
  healthcheck:
    test: [CMD-SHELL, "curl --fail --silent --cacert /var/lib/sennit-cluster/authority.pem https://$$NODE:8400/healthz"]
    interval: 5s
    timeout: 5s
    start_period: 60s
  depends_on:
    init:
      condition: service_completed_successfully

services:
  # Makes the certificates, configs and first token, once.
  init:
    image: sennit
    build: ..
    volumes: ["cluster:/var/lib/sennit-cluster"]
    entrypoint: [sh, -ec]
    command:
      - |
        cd /var/lib/sennit-cluster
        [ -f cluster.toml ] || sennit init --dir . \
          east=east-1,east-2,east-3,east-4 \
          central=central-1,central-2,central-3,central-4 \
          far=far-1,far-2,far-3,far-4
        sed -i 's|^data = "data"$$|data = "/var/lib/sennit"|' */node.toml

  # Clients must be on this network, since they reach the nodes by these names.
  cli:
    image: sennit
    pull_policy: never
    profiles: [cli]
    volumes: ["cluster:/var/lib/sennit-cluster:ro"]
    environment:
      SENNIT_CLUSTER: sennit://east-1,east-2?authority=/var/lib/sennit-cluster/authority.pem
    entrypoint: [sh, -c, 'SENNIT_TOKEN=$$(cat /var/lib/sennit-cluster/admin.token) exec sennit "$$@"', sennit]
    command: [status]

  east-1:
    <<: *node
    command: [node, --config, /var/lib/sennit-cluster/east-1/node.toml]
    volumes: ["cluster:/var/lib/sennit-cluster:ro", "east-1:/var/lib/sennit"]
    ports: ["127.0.0.1:8401:8400"]
    environment: { NODE: east-1 }
  east-2:
    <<: *node
    command: [node, --config, /var/lib/sennit-cluster/east-2/node.toml]
    volumes: ["cluster:/var/lib/sennit-cluster:ro", "east-2:/var/lib/sennit"]
    ports: ["127.0.0.1:8402:8400"]
    environment: { NODE: east-2 }
  east-3:
    <<: *node
    command: [node, --config, /var/lib/sennit-cluster/east-3/node.toml]
    volumes: ["cluster:/var/lib/sennit-cluster:ro", "east-3:/var/lib/sennit"]
    ports: ["127.0.0.1:8403:8400"]
    environment: { NODE: east-3 }
  east-4:
    <<: *node
    command: [node, --config, /var/lib/sennit-cluster/east-4/node.toml]
    volumes: ["cluster:/var/lib/sennit-cluster:ro", "east-4:/var/lib/sennit"]
    ports: ["127.0.0.1:8404:8400"]
    environment: { NODE: east-4 }

  central-1:
    <<: *node
    command: [node, --config, /var/lib/sennit-cluster/central-1/node.toml]
    volumes: ["cluster:/var/lib/sennit-cluster:ro", "central-1:/var/lib/sennit"]
    ports: ["127.0.0.1:8405:8400"]
    environment: { NODE: central-1 }
  central-2:
    <<: *node
    command: [node, --config, /var/lib/sennit-cluster/central-2/node.toml]
    volumes: ["cluster:/var/lib/sennit-cluster:ro", "central-2:/var/lib/sennit"]
    ports: ["127.0.0.1:8406:8400"]
    environment: { NODE: central-2 }
  central-3:
    <<: *node
    command: [node, --config, /var/lib/sennit-cluster/central-3/node.toml]
    volumes: ["cluster:/var/lib/sennit-cluster:ro", "central-3:/var/lib/sennit"]
    ports: ["127.0.0.1:8407:8400"]
    environment: { NODE: central-3 }
  central-4:
    <<: *node
    command: [node, --config, /var/lib/sennit-cluster/central-4/node.toml]
    volumes: ["cluster:/var/lib/sennit-cluster:ro", "central-4:/var/lib/sennit"]
    ports: ["127.0.0.1:8408:8400"]
    environment: { NODE: central-4 }

  far-1:
    <<: *node
    command: [node, --config, /var/lib/sennit-cluster/far-1/node.toml]
    volumes: ["cluster:/var/lib/sennit-cluster:ro", "far-1:/var/lib/sennit"]
    ports: ["127.0.0.1:8409:8400"]
    environment: { NODE: far-1 }
  far-2:
    <<: *node
    command: [node, --config, /var/lib/sennit-cluster/far-2/node.toml]
    volumes: ["cluster:/var/lib/sennit-cluster:ro", "far-2:/var/lib/sennit"]
    ports: ["127.0.0.1:8410:8400"]
    environment: { NODE: far-2 }
  far-3:
    <<: *node
    command: [node, --config, /var/lib/sennit-cluster/far-3/node.toml]
    volumes: ["cluster:/var/lib/sennit-cluster:ro", "far-3:/var/lib/sennit"]
    ports: ["127.0.0.1:8411:8400"]
    environment: { NODE: far-3 }
  far-4:
    <<: *node
    command: [node, --config, /var/lib/sennit-cluster/far-4/node.toml]
    volumes: ["cluster:/var/lib/sennit-cluster:ro", "far-4:/var/lib/sennit"]
    ports: ["127.0.0.1:8412:8400"]
    environment: { NODE: far-4 }

volumes:
  cluster:
  east-1:
  east-2:
  east-3:
  east-4:
  central-1:
  central-2:
  central-3:
  central-4:
  far-1:
  far-2:
  far-3:
  far-4:
