# The documentation site: `make docs` builds it in out/site. docs_site/ makes the pages that come from the code.
site_name: Lowmere
site_dir: out/site
use_directory_urls: false  # so that the built site can be read from disk
hooks: [docs_site/hooks.py]
watch: [journal, src]
validation:
  omitted_files: warn
  absolute_links: warn
  unrecognized_links: warn
  anchors: warn
not_in_nav: |
  /journal/
  /source/

theme:
  name: readthedocs
  highlightjs: false  # so that the site loads nothing from the network

markdown_extensions:
  - tables
  - pymdownx.superfences
  - toc:
      permalink: true
      slugify: !!python/object/apply:pymdownx.slugs.slugify {kwds: {case: lower}}

nav:
  - Home: README.md
  - Getting started: [tutorial.md, installing.md, deployment.md, glossary.md]
  - How-to guides:
      - Estimate the saving: [how-to/trial.md, how-to/research.md]
      - Set up a co-op: [how-to/containers.md, how-to/sizing.md, how-to/enrolment.md, how-to/rosters.md, how-to/rolling-out.md, how-to/tariffs.md, how-to/branches-and-export.md, how-to/timed-caps.md, how-to/openadr.md]
      - Run it: [how-to/operating.md, how-to/python-client.md, how-to/page.md, how-to/monitoring.md, how-to/replicas.md, how-to/backup.md, how-to/updating-farms.md, how-to/proof.md]
      - runbook.md
      - Install equipment: [how-to/farm.md, how-to/drivers.md, how-to/home-assistant.md, how-to/farmer.md, how-to/feeder-meter.md]
      - Extend it: [how-to/adding-a-modbus-device.md, how-to/writing-a-driver.md, how-to/writing-a-rule.md, how-to/separate-machines.md, how-to/benchmark-at-scale.md]
  - Concepts: [concepts/architecture.md, concepts/cap-check.md, concepts/bids.md, concepts/live-loop.md, concepts/live-sum.md, concepts/security.md, concepts/planner.md, concepts/merge.md, concepts/large-fleets.md, concepts/guarantees.md]
  - Reference: [reference/commands.md, reference/settings.md, reference/api.md, reference/metrics.md, reference/alarms.md, reference/files.md, reference/faults.md, reference/device-checks.md, reference/protocol.md]
  - Results and limits: [results.md, limits.md, promises.md]
  - Project: [CHANGELOG.md, CONTRIBUTING.md, Journal: journal/README.md]
