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
    timeout-minutes: 90
    env:
      # A check that cannot run fails, so the advisories and the minimum Rust are never skipped here.
      CI_STRICT: "1"
    steps:
      - uses: actions/checkout@v4
        with:
          persist-credentials: false
          # The test of upgrades builds the last release.
          fetch-depth: 0
      - run: .ci/prepare
      - run: .ci/run
