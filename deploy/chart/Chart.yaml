apiVersion: v2
name: sennit
description: One region of Sennit, a causal shared log that spans regions
version: 0.7.0
# A StatefulSet's ordinals can begin at 1 from this version on.
kubeVersion: ">=1.27.0-0"
