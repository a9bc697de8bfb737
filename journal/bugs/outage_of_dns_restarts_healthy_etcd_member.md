# An outage of DNS restarted a healthy member of etcd

**Found by** an independent test of deployments, in each of seven outages of 4 s.

**Cause and fix.** Hosts could not ask each other for their standing, and [took that for a cut](paused_host_restarts_healthy_etcd_member.md).
The members' dials now also use each name's last good address, since their hosts make them.

**Test.** The script of this name.
