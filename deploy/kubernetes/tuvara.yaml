# One validator's node. It needs the Secret and the ConfigMap of docs/operate/deployment.md, an image, and a public address.
apiVersion: apps/v1
kind: Deployment
metadata:
  name: tuvara
spec:
  replicas: 1
  # The new pod continues on the old one's volume, with its shares and votes. In a rolling update it would wait in standby
  # for an old pod that waits for its readiness. A StatefulSet would not replace the pod of a machine that is down.
  strategy:
    type: Recreate
  selector:
    matchLabels: {app.kubernetes.io/name: tuvara}
  template:
    metadata:
      labels: {app.kubernetes.io/name: tuvara}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        runAsGroup: 65532
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: tuvara
          image: tuvara:local
          env:
            # The address of the Service tuvara-peers. Pods usually dial from another IP, so auto would not find it.
            - {name: TUVARA_ADVERTISE, value: "validator.example.org:7400"}
            - {name: TUVARA_KEY, value: /run/secrets/tuvara/key.json}
            - {name: TUVARA_API_TOKEN_FILE, value: /run/secrets/tuvara/api-token}
            - {name: TUVARA_API, value: "0.0.0.0:7401"}
            - {name: TUVARA_API_ALLOWED_HOST, value: tuvara-api}
            - {name: TUVARA_METRICS_LISTEN, value: "0.0.0.0:7402"}
          ports:
            - {name: peers, containerPort: 7400}
            - {name: api, containerPort: 7401}
            - {name: metrics, containerPort: 7402}
          # There is no liveness probe: the node exits if it cannot continue, and a restart cures no slow reply.
          readinessProbe:
            httpGet: {path: /readyz, port: metrics}
            periodSeconds: 2
            timeoutSeconds: 2
          # A CPU limit would also throttle the beacon while the burn runs.
          resources:
            requests: {cpu: "1", memory: 512Mi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/tuvara}
            - {name: network, mountPath: /etc/tuvara, readOnly: true}
            - {name: secrets, mountPath: /run/secrets/tuvara, readOnly: true}
      volumes:
        - name: data
          persistentVolumeClaim: {claimName: tuvara}
        - name: network
          configMap: {name: tuvara}
        - name: secrets
          secret: {secretName: tuvara, defaultMode: 288} # 0440. The node refuses a secret that every user can read.
---
apiVersion: v1
kind: PersistentVolumeClaim
metadata:
  name: tuvara
spec:
  accessModes: [ReadWriteOnce]
  resources:
    requests: {storage: 10Gi}
---
# Both Services ignore readiness. The chain node's calls are what makes a new node ready, and peers must reach a restarted
# one before a load balancer has seen its probes succeed.
apiVersion: v1
kind: Service
metadata:
  name: tuvara-peers
spec:
  type: LoadBalancer
  externalTrafficPolicy: Local # Keeps the peers' IPs, by which the node limits handshakes.
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/name: tuvara}
  ports:
    - {name: peers, port: 7400, targetPort: peers}
---
apiVersion: v1
kind: Service
metadata:
  name: tuvara-api
spec:
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/name: tuvara}
  ports:
    - {name: api, port: 7401, targetPort: api}
    - {name: metrics, port: 7402, targetPort: metrics}
