apiVersion: v1
kind: Service
metadata:
  name: paceline
spec:
  clusterIP: None
  # Pods become ready only once they have found each other.
  publishNotReadyAddresses: true
  selector: {app: paceline}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: paceline
spec:
  maxUnavailable: 1
  selector: {matchLabels: {app: paceline}}
---
# A StatefulSet for each zone, so that a pod's name says where it runs.
apiVersion: v1
kind: List
items:
  - apiVersion: apps/v1
    kind: StatefulSet
    metadata: {name: paceline-a}
    spec:
      selector: {matchLabels: {app: paceline, zone: a}}
      template:
        metadata: {labels: {app: paceline, zone: a}}
        spec:
          nodeSelector: {topology.kubernetes.io/zone: zone-a}
          <<: &pod
            affinity:
              podAntiAffinity:
                requiredDuringSchedulingIgnoredDuringExecution:
                  - topologyKey: kubernetes.io/hostname
                    labelSelector: {matchLabels: {app: paceline}}
            automountServiceAccountToken: false
            terminationGracePeriodSeconds: 330
            securityContext:
              runAsNonRoot: true
              runAsUser: 10000
              fsGroup: 10000
              fsGroupChangePolicy: OnRootMismatch
              seccompProfile: {type: RuntimeDefault}
            containers:
              - name: host
                image: paceline
                command: [paceline, host, --name, $(POD).paceline]
                env:
                  - {name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
                  - {name: PACELINE_JOB, value: /etc/paceline}
                # No liveness probe: it restarts its own nodes, and one that is catching up is best left alone.
                readinessProbe:
                  exec: {command: [sh, -c, 'paceline host --check --name "$POD.paceline"']}
                  periodSeconds: 5
                  timeoutSeconds: 30
                # Under cgroup v2 the whole container is killed at its limit, which counts as one machine's restart.
                resources:
                  requests: {cpu: "8", memory: 32Gi}
                  limits: {memory: 32Gi}
                securityContext:
                  allowPrivilegeEscalation: false
                  readOnlyRootFilesystem: true
                  capabilities: {drop: [ALL]}
                volumeMounts:
                  - {name: job, mountPath: /etc/paceline, readOnly: true}
                  - {name: data, mountPath: /var/lib/paceline}
            volumes:
              - name: job
                secret:
                  secretName: paceline-host
                  defaultMode: 0440
                  items:
                    - {key: job.toml, path: job.toml}
                    - {key: secret, path: secret}
                    - {key: ca.pem, path: tls/ca.pem}
                    - {key: node.pem, path: tls/node.pem}
                    - {key: node.key, path: tls/node.key}
                    - {key: etcd-ca.pem, path: etcd-tls/ca.pem}
                    - {key: client.pem, path: etcd-tls/client.pem}
                    - {key: client.key, path: etcd-tls/client.key}
                    - {key: member.pem, path: etcd-tls/member.pem}
                    - {key: member.key, path: etcd-tls/member.key}
      <<: &set
        replicas: 2
        serviceName: paceline
        podManagementPolicy: Parallel
        # Rolling updates ignore the disruption budget, and would stop a pod in every zone at once.
        updateStrategy: {type: OnDelete}
        volumeClaimTemplates:
          - metadata: {name: data}
            spec:
              accessModes: [ReadWriteOnce]
              resources: {requests: {storage: 100Gi}}
  - apiVersion: apps/v1
    kind: StatefulSet
    metadata: {name: paceline-b}
    spec:
      selector: {matchLabels: {app: paceline, zone: b}}
      template:
        metadata: {labels: {app: paceline, zone: b}}
        spec:
          nodeSelector: {topology.kubernetes.io/zone: zone-b}
          <<: *pod
      <<: *set
  - apiVersion: apps/v1
    kind: StatefulSet
    metadata: {name: paceline-c}
    spec:
      selector: {matchLabels: {app: paceline, zone: c}}
      template:
        metadata: {labels: {app: paceline, zone: c}}
        spec:
          nodeSelector: {topology.kubernetes.io/zone: zone-c}
          <<: *pod
      <<: *set
