# An etcd with users refuses the certificate of `paceline certs`

**Found by** following a lead from an independent test of the operator's tools.

**How it showed.** With users turned on in the operator's etcd, the job never started, whatever rights were granted. `status` did not say why.

**Cause.** etcd takes a certificate's common name for its user, and `certs` wrote none. `status` asked each member only for its health.

**Fix.** For an etcd of the operator's, `certs` names the client `paceline`, and prints the prefix that this user needs. `status` also reads the job's key. A member that denies it has the state `refuses`, and a warning gives the remedy.

**Test.** The script of this name, on a real etcd.
