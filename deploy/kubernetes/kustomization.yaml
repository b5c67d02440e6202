# Three replicas. See docs/how-to/containers.md.
namespace: lowmere
resources: [a, b, c, disruption-budget.yaml]
images:
  - {name: lowmere, newName: registry.example/lowmere, newTag: "0.8.0"}
patches:
  # Replicas call each other by the hosts that `lowmere init` was given. Inside the cluster, those must lead
  # to the addresses in a/, b/ and c/, which are free ones of the cluster's range for services.
  - target: {kind: StatefulSet}
    patch: |
      - op: add
        path: /spec/template/spec/hostAliases
        value:
          - {ip: 10.96.0.71, hostnames: [a.example]}
          - {ip: 10.96.0.72, hostnames: [b.example]}
          - {ip: 10.96.0.73, hostnames: [c.example]}
