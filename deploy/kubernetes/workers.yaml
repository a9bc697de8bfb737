# Put your own image and command here. A worker keeps its name, and so its cursor, when it restarts.
apiVersion: batch/v1
kind: Job
metadata:
  name: trainer
spec:
  completionMode: Indexed
  completions: 8
  parallelism: 8
  # `backoffLimit` would add up all workers' restarts, and then end them all. This needs Kubernetes 1.29.
  backoffLimitPerIndex: 100
  template:
    spec:
      restartPolicy: Never
      automountServiceAccountToken: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 10000
        fsGroup: 10000
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: trainer
          image: trainer
          command: [python, train.py, --name, w$(INDEX)]
          env:
            - name: INDEX
              valueFrom: {fieldRef: {fieldPath: "metadata.annotations['batch.kubernetes.io/job-completion-index']"}}
            - {name: PACELINE_JOB, value: /etc/paceline}
          securityContext:
            allowPrivilegeEscalation: false
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: job, mountPath: /etc/paceline, readOnly: true}
      volumes:
        - name: job
          secret: {secretName: paceline-workers, defaultMode: 0440}
