      # A pod does not start without its volumes, so here a volume that is empty really is new.
      initContainers:
        - name: prepare
          image: @image@
          command: @prepare@
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
@mounts@      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: { becalm/group: @group@ }
  # Two volumes, so that restoring the data from a snapshot does not restore the anchor with it.
  volumeClaimTemplates:
    - metadata: { name: data }
      spec: { accessModes: [ReadWriteOnce], resources: { requests: { storage: "@disk@" } } }
    - metadata: { name: anchor }
      spec: { accessModes: [ReadWriteOnce], resources: { requests: { storage: 1Gi } } }
