apiVersion: v1
kind: ConfigMap
metadata:
  name: cluster
data:
  cluster.toml: |
@cluster@
---
# Gives each node its name. A node must be found before it is ready, since it gets ready by talking to its peers.
apiVersion: v1
kind: Service
metadata:
  name: nodes
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: { app.kubernetes.io/name: becalm }
  ports: [{ name: admin, port: @admin_port@ }]
---
# Where clients are served: by the gateways and the fronts that are ready.
apiVersion: v1
kind: Service
metadata:
  name: gateway
spec:
  selector: { app.kubernetes.io/name: becalm, becalm/serves-http: "true" }
  ports: [{ @service@, targetPort: @http_port@ }]
