resources: [statefulset.yaml, services.yaml]
