name: Nightly

on:
  schedule:
    - cron: "17 2 * * *"
  workflow_dispatch:

permissions:
  contents: read

jobs:
  nightly:
    runs-on: ubuntu-24.04
    timeout-minutes: 300
    strategy:
      fail-fast: false
      matrix:
        part: [seeds, lifetimes, overruled, damage, readers, mutants, model, failovers, fuzz, chaos, recipes, audit, dependencies, release]
    env:
      CI_STRICT: "1"
    steps:
      - uses: actions/checkout@v4
        with:
          persist-credentials: false
      - run: .ci/prepare
      - run: .ci/nightly ${{ matrix.part }}
