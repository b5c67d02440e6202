# For the other replicas. They must reach one that is not ready, or it never would be.
apiVersion: v1
kind: Service
metadata: {name: lowmere}
spec:
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/name: lowmere}
  ports:
    - {name: store-peer, port: 7400}
    - {name: store-client, port: 7401}
    - {name: supervisor, port: 7402}
    - {name: api, port: 7403}
    - {name: farms, port: 7404}
---
# For farms and operators. Each further worker needs the next port, here and above.
apiVersion: v1
kind: Service
metadata: {name: lowmere-public}
spec:
  type: LoadBalancer
  externalTrafficPolicy: Local # Replicas limit strangers by address.
  publishNotReadyAddresses: true # Clients choose among the replicas themselves.
  selector: {app.kubernetes.io/name: lowmere}
  ports:
    - {name: api, port: 7403}
    - {name: farms, port: 7404}
    - {name: datagrams, port: 7404, protocol: UDP}
