apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: lowmere}
spec:
  minAvailable: 2
  selector:
    matchLabels: {app.kubernetes.io/name: lowmere}
