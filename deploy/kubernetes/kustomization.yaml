apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
resources: [servers.yaml]
images:
  - {name: paceline, newName: paceline, newTag: latest}  # Where you pushed it.

# The names stay, so that running pods see renewed certificates and an edited job file.
generatorOptions: {disableNameSuffixHash: true}
secretGenerator:
  - name: paceline-host
    files:
      - host/job.toml
      - host/secret
      - host/tls/ca.pem
      - host/tls/node.pem
      - host/tls/node.key
      - etcd-ca.pem=host/etcd-tls/ca.pem
      - host/etcd-tls/client.pem
      - host/etcd-tls/client.key
      - host/etcd-tls/member.pem
      - host/etcd-tls/member.key
  - name: paceline-workers
    files: [workers/job.toml, workers/ca.pem, workers/worker.pem, workers/worker.key]
