name: CI

on:
  push:
    branches: [main]
  pull_request:

permissions:
  contents: read

concurrency:
  group: ci-${{ github.ref }}
  cancel-in-progress: true

jobs:
  ci:
    runs-on: ubuntu-24.04
    # On four cores, the steps run one at a time.
    timeout-minutes: 180
    env:
      # A check that cannot run fails, so the advisories and the minimum Rust are never skipped here.
      CI_STRICT: "1"
    steps:
      - uses: actions/checkout@v4
        with:
          persist-credentials: false
          # The test of upgrades builds the last release.
          fetch-depth: 0
      - uses: actions/cache@v4
        with:
          path: ~/.cache/sennit-ci
          # These name the tools' versions, the last release and Kafka's clients.
          key: sennit-ci-${{ hashFiles('.ci/common', 'testing/stored/run', 'testing/kafka/drivers/**') }}
      - run: .ci/prepare
      - run: .ci/run
