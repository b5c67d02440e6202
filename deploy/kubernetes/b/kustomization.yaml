resources: [../replica]
nameSuffix: -b
labels:
  - {pairs: {app.kubernetes.io/instance: b}, includeSelectors: true}
patches:
  - patch: |
      {apiVersion: v1, kind: Service, metadata: {name: lowmere}, spec: {clusterIP: 10.96.0.72}}
  - patch: |
      apiVersion: apps/v1
      kind: StatefulSet
      metadata: {name: lowmere}
      spec:
        template:
          spec:
            volumes:
              - name: keys
                projected:
                  defaultMode: 0440
                  sources:
                    - secret: {name: lowmere-keys-b}
                    - secret:
                        name: lowmere-first-start-b
                        optional: true
                        items:
                          - {key: create, path: data/create}
                          - {key: owner.json, path: data/owner.json}
                          - {key: signed.json, path: data/signed.json}
