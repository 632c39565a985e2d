# Three log replicas, two page servers and two PostgreSQL nodes, with TLS. See docs/containers.md.
apiVersion: v1
kind: ServiceAccount
# Give it the role that may use the archive's bucket.
metadata: { name: surgepage }
---
apiVersion: v1
kind: Service
metadata: { name: log }
spec:
  clusterIP: None
  # A node becomes ready only after it has reached the others.
  publishNotReadyAddresses: true
  selector: { app: surgepage-log }
  ports: [{ port: 7400 }]
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: { name: log }
spec:
  maxUnavailable: 1
  selector: { matchLabels: { app: surgepage-log } }
---
apiVersion: apps/v1
kind: StatefulSet
metadata: { name: log }
spec:
  serviceName: log
  replicas: 3
  podManagementPolicy: Parallel
  selector: { matchLabels: { app: surgepage-log } }
  template:
    metadata:
      labels: { app: surgepage-log }
    spec:
      automountServiceAccountToken: false
      serviceAccountName: surgepage
      # The pod's first process then collects orphaned ones.
      shareProcessNamespace: true
      terminationGracePeriodSeconds: 60
      securityContext:
        runAsNonRoot: true
        fsGroup: 740
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: { type: RuntimeDefault }
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector: { matchLabels: { app: surgepage-log } }
      containers:
        - name: log
          image: surgepage
          args: [log-server, --id, $(POD_INDEX)]
          env:
            - name: POD_INDEX
              valueFrom: { fieldRef: { fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']" } }
          resources:
            requests: { cpu: "2", memory: 2Gi }
          readinessProbe:
            exec: { command: [curl, --fail, --silent, "http://127.0.0.1:9400/readyz/node"] }
            timeoutSeconds: 3
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: config, mountPath: /etc/surgepage/cluster.toml, subPath: cluster.toml }
            - { name: certificates, mountPath: /etc/surgepage/certificates }
            - { name: data, mountPath: /var/lib/surgepage }
            - { name: witness, mountPath: /var/lib/surgepage-witness }
            - { name: marks, mountPath: /run/surgepage-marks }
      volumes:
        - { name: config, configMap: { name: surgepage } }
        - { name: certificates, secret: { secretName: surgepage-log } }
        # It outlasts a container. A new pod counts as a reboot, and catches up before it votes.
        - { name: marks, emptyDir: { medium: Memory } }
  volumeClaimTemplates:
    - metadata: { name: data }
      spec: { accessModes: [ReadWriteOncePod], resources: { requests: { storage: 100Gi } } }
    - metadata: { name: witness }
      spec: { accessModes: [ReadWriteOncePod], resources: { requests: { storage: 1Gi } } }
---
apiVersion: v1
kind: Service
metadata: { name: page }
spec:
  clusterIP: None
  # A node becomes ready only after it has reached the others.
  publishNotReadyAddresses: true
  selector: { app: surgepage-page }
  ports: [{ port: 7500 }]
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: { name: page }
spec:
  maxUnavailable: 1
  selector: { matchLabels: { app: surgepage-page } }
---
apiVersion: apps/v1
kind: StatefulSet
metadata: { name: page }
spec:
  serviceName: page
  replicas: 2
  podManagementPolicy: Parallel
  selector: { matchLabels: { app: surgepage-page } }
  template:
    metadata:
      labels: { app: surgepage-page }
    spec:
      automountServiceAccountToken: false
      serviceAccountName: surgepage
      # The pod's first process then collects orphaned ones.
      shareProcessNamespace: true
      terminationGracePeriodSeconds: 60
      securityContext:
        runAsNonRoot: true
        fsGroup: 740
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: { type: RuntimeDefault }
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector: { matchLabels: { app: surgepage-page } }
      containers:
        - name: page
          image: surgepage
          args: [page-server, --id, $(POD_INDEX)]
          env:
            - name: POD_INDEX
              valueFrom: { fieldRef: { fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']" } }
          resources:
            # One core for each worker and one more, and memory above `memory_limit`.
            limits: { cpu: "5", memory: 9Gi }
          readinessProbe:
            exec: { command: [curl, --fail, --silent, "http://127.0.0.1:9400/readyz/node"] }
            timeoutSeconds: 3
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: config, mountPath: /etc/surgepage/cluster.toml, subPath: cluster.toml }
            - { name: certificates, mountPath: /etc/surgepage/certificates }
            - { name: data, mountPath: /var/lib/surgepage }
      volumes:
        - { name: config, configMap: { name: surgepage } }
        - { name: certificates, secret: { secretName: surgepage-page } }
  volumeClaimTemplates:
    - metadata: { name: data }
      spec: { accessModes: [ReadWriteOncePod], resources: { requests: { storage: 100Gi } } }
---
apiVersion: v1
kind: Service
metadata: { name: postgres }
spec:
  clusterIP: None
  # A node becomes ready only after it has reached the others.
  publishNotReadyAddresses: true
  selector: { app: surgepage-postgres }
  ports: [{ port: 5432 }]
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: { name: postgres }
spec:
  maxUnavailable: 1
  selector: { matchLabels: { app: surgepage-postgres } }
---
apiVersion: apps/v1
kind: StatefulSet
metadata: { name: postgres }
spec:
  serviceName: postgres
  replicas: 2
  podManagementPolicy: Parallel
  selector: { matchLabels: { app: surgepage-postgres } }
  template:
    metadata:
      labels: { app: surgepage-postgres }
    spec:
      automountServiceAccountToken: false
      serviceAccountName: surgepage
      # The pod's first process then collects orphaned ones.
      shareProcessNamespace: true
      terminationGracePeriodSeconds: 60
      securityContext:
        runAsNonRoot: true
        fsGroup: 740
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: { type: RuntimeDefault }
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector: { matchLabels: { app: surgepage-postgres } }
      containers:
        - name: postgres
          image: surgepage
          args:
            - postgres
            - start
            - --dir=/var/lib/surgepage/postgres
            - --role=auto
            - --listen=*
            - --advertise=$(POD_NAME).postgres:5432
            - --http-address=0.0.0.0:8008
            - --page-cache-size=8GiB
          env:
            - { name: SURGEPAGE_CREDENTIAL, value: postgres }
            - { name: POD_NAME, valueFrom: { fieldRef: { fieldPath: metadata.name } } }
          resources:
            requests: { cpu: "2", memory: 2Gi }
          readinessProbe:
            exec: { command: [pg_isready, --host, 127.0.0.1] }
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: config, mountPath: /etc/surgepage/cluster.toml, subPath: cluster.toml }
            - { name: certificates, mountPath: /etc/surgepage/certificates }
            - { name: data, mountPath: /var/lib/surgepage }
            - { name: shared-memory, mountPath: /dev/shm }
            - { name: temporary, mountPath: /tmp }
      volumes:
        - { name: config, configMap: { name: surgepage } }
        - { name: certificates, secret: { secretName: surgepage-postgres } }
        - { name: data, emptyDir: {} }
        - { name: shared-memory, emptyDir: { medium: Memory } }
        - { name: temporary, emptyDir: {} }
