---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: @name@
spec:
  serviceName: nodes
  replicas: 1
  # A new template must not restart all the replicas of a shard at once. Evict the pods, which heeds the budgets.
  updateStrategy: { type: OnDelete }
  selector:
    matchLabels: { becalm/node: @name@ }
  template:
    metadata:
      labels: { app.kubernetes.io/name: becalm, becalm/node: @name@, becalm/group: @group@, becalm/serves-http: "@serves_http@" }
    spec:
      nodeSelector: { topology.kubernetes.io/zone: @zone@ }
      # The pause before SIGTERM, and then up to 15 s of draining.
      terminationGracePeriodSeconds: 25
      automountServiceAccountToken: false
      securityContext:
        runAsNonRoot: true
        fsGroup: 10001
        seccompProfile: { type: RuntimeDefault }
        # Lets the node listen on a port such as 443 with no capability.
        sysctls: [{ name: net.ipv4.ip_unprivileged_port_start, value: "0" }]
      containers:
        - name: node
          image: @image@
          command: @command@
          env: [{ name: BECALM_LOG, value: json }]
          readinessProbe:
            httpGet: { path: /ready, port: @admin_port@ }
            periodSeconds: 2
          # A draining node refuses new connections, so first let the Service learn that the pod is going.
          lifecycle: { preStop: { sleep: { seconds: 5 } } }
          resources:
            requests: { cpu: "1", memory: "@memory@" }
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: configuration, mountPath: /etc/becalm, readOnly: true }
@mounts@      volumes:
        - name: configuration
          projected:
            defaultMode: 288 # 0440
            sources: [@sources@]
