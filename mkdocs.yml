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
  - Tutorials: [installing.md, tutorial.md, trial.md, research.md]
  - How-to guides:
      - Set up a co-op: [deployment.md, enrolment.md, rolling-out.md, tariffs.md, openadr.md, monitoring.md]
      - Operate it: [operating.md, page.md, runbook.md, replicas.md, backup.md, updating-farms.md, proof.md]
      - Install at a farm or substation: [farm.md, farmer.md, drivers.md, home-assistant.md, feeder-meter.md]
      - Extend and test: [adding-a-modbus-device.md, writing-a-driver.md, writing-a-rule.md, separate-machines.md]
  - Concepts: [architecture.md, relays.md, cap-check.md, bids.md, live-loop.md, live-sum.md, branches-and-export.md, fallback.md, planner.md, merge.md, security.md, range-proofs.md]
  - Reference: [commands.md, settings.md, api.md, alarms.md, files.md, folders.md, faults.md, protocol.md, promises.md]
  - Results and limits: [performance.md, guarantees.md, limits.md, known-issues.md]
  - Project: [CHANGELOG.md, CONTRIBUTING.md, Journal: journal/README.md]
