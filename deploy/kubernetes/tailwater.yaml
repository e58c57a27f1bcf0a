# Needs Kubernetes 1.35 or later, and the secret tailwater-keys. See docs/deployment.md.
apiVersion: v1
kind: ConfigMap
metadata:
  name: tailwater
data:
  node.toml: |
    [node]
    data_dir = "/var/lib/tailwater/data"
    threads = 4
    memory_budget = "4GiB"

    [log]
    format = "json"

    [auth]
    keys_file = "/etc/tailwater/keys/token-keys.json"

    [http]
    listen = "0.0.0.0:4437"
    tls_certificate = "/etc/tailwater/keys/http.pem"
    tls_key = "/etc/tailwater/keys/http-key.pem"

    [peer]
    listen = "0.0.0.0:4537"
    tls_certificate = "/etc/tailwater/keys/peer.pem"
    tls_key = "/etc/tailwater/keys/peer-key.pem"
    tls_ca = "/etc/tailwater/keys/ca.pem"

    [cluster]
    seeds = ["tailwater-1.tailwater-peers:4537", "tailwater-2.tailwater-peers:4537", "tailwater-3.tailwater-peers:4537"]

    [object_store]
    url = "s3://my-bucket/tailwater"
    use_ambient_credentials = true
---
# Give this account access to the bucket.
apiVersion: v1
kind: ServiceAccount
metadata:
  name: tailwater
automountServiceAccountToken: false
---
apiVersion: v1
kind: Service
metadata:
  name: tailwater-peers
spec:
  clusterIP: None
  # A node becomes ready only by talking to the others.
  publishNotReadyAddresses: true
  selector: { app: tailwater }
  ports:
    - { name: peer, port: 4537 }
---
apiVersion: v1
kind: Service
metadata:
  name: tailwater
spec:
  selector: { app: tailwater }
  ports:
    - { name: https, port: 4437 }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: tailwater
spec:
  maxUnavailable: 1
  selector:
    matchLabels: { app: tailwater }
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: tailwater
spec:
  serviceName: tailwater-peers
  replicas: 3
  ordinals: { start: 1 }
  # No node is ready until a quorum runs.
  podManagementPolicy: Parallel
  minReadySeconds: 10
  selector:
    matchLabels: { app: tailwater }
  template:
    metadata:
      labels: { app: tailwater }
    spec:
      serviceAccountName: tailwater
      # The preStop hook (75 s), http.shutdown_delay (6 s), http.drain_timeout (300 s) and the rest of a stop (10 s).
      terminationGracePeriodSeconds: 400
      # Service links would define TAILWATER_PORT and others, which a node refuses as unknown settings.
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 10001
        runAsGroup: 10001
        fsGroup: 10001
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: { type: RuntimeDefault }
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: { app: tailwater }
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: { app: tailwater }
      containers:
        - name: tailwater
          image: tailwater:0.4.0
          args: [server, --config, /etc/tailwater/config/node.toml]
          env:
            - name: POD_NAME
              valueFrom: { fieldRef: { fieldPath: metadata.name } }
            - name: TAILWATER_NODE_ID
              valueFrom: { fieldRef: { fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']" } }
            # Kubernetes copies this label from the pod's machine. Without it, the node refuses to start.
            - name: TAILWATER_NODE_ZONE
              valueFrom: { fieldRef: { fieldPath: "metadata.labels['topology.kubernetes.io/zone']" } }
            - name: TAILWATER_PEER_ADVERTISE
              value: $(POD_NAME).tailwater-peers:4537
          ports:
            - { name: https, containerPort: 4437 }
            - { name: peer, containerPort: 4537 }
          readinessProbe:
            httpGet: { path: /readyz, port: https, scheme: HTTPS }
            periodSeconds: 2
            timeoutSeconds: 2
          livenessProbe:
            httpGet: { path: /healthz, port: https, scheme: HTTPS }
            timeoutSeconds: 5
            failureThreshold: 6
          lifecycle:
            # Lets the Service stop sending new connections before the node closes its port, and the
            # previous pod of a rolling update take its groups back. The node stops even if the cluster does not settle.
            preStop:
              exec:
                command:
                  - sh
                  - -c
                  - >-
                    sleep 5; cd /etc/tailwater/keys &&
                    TAILWATER_TOKEN=$(tailwater token --keys token-keys.json --all --allow admin)
                    tailwater cluster wait --timeout 1m --endpoint https://localhost:4437 --ca-file ca.pem
          resources:
            requests: { cpu: "4", memory: 6Gi }
            limits: { memory: 6Gi }
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: data, mountPath: /var/lib/tailwater }
            - { name: config, mountPath: /etc/tailwater/config, readOnly: true }
            - { name: keys, mountPath: /etc/tailwater/keys, readOnly: true }
      volumes:
        - name: config
          configMap: { name: tailwater }
        - name: keys
          secret: { secretName: tailwater-keys, defaultMode: 0440 }
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: { storage: 100Gi }
