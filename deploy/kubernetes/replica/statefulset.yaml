# Each replica has a set of its own, so that no node is given another replica's keys.
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: lowmere}
spec:
  replicas: 1
  serviceName: lowmere
  # The sets know nothing of each other, so an upgrade waits until you delete the pods, one at a time.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {app.kubernetes.io/name: lowmere}
  template:
    metadata:
      labels: {app.kubernetes.io/name: lowmere}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      terminationGracePeriodSeconds: 20
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchExpressions: [{key: app.kubernetes.io/name, operator: In, values: [lowmere]}]
      securityContext:
        runAsNonRoot: true
        runAsUser: 10001
        fsGroup: 10001
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: replica
          image: lowmere
          ports:
            - {name: api, containerPort: 7403}
          # There is no liveness probe: the replica restarts its own parts, and a restart mends no full disk.
          readinessProbe:
            httpGet: {scheme: HTTPS, port: api, path: /readyz}
            timeoutSeconds: 5
          resources:
            requests: {cpu: "2", memory: 4Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: keys, mountPath: /keys, readOnly: true}
            - {name: data, mountPath: /data}
            - {name: outside, mountPath: /outside}
            - {name: tmp, mountPath: /tmp}
      volumes:
        - name: tmp
          emptyDir: {}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources: {requests: {storage: 20Gi}}
    # The outside copy. Give it a storageClassName whose disks are not lost or rolled back with the first.
    - metadata: {name: outside}
      spec:
        accessModes: [ReadWriteOnce]
        resources: {requests: {storage: 20Gi}}
