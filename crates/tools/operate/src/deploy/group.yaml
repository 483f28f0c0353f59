---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: @group@
spec:
  maxUnavailable: 1
  selector:
    matchLabels: { app.kubernetes.io/name: becalm, becalm/group: @group@ }
