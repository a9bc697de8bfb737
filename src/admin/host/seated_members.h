// The members of the job file that etcd's membership calls may name.
#pragma once

#include "runtime/config/job.h"

namespace paceline {

// The job with only its seated members.
Job WithSeated(Job job, const EtcdSeats& seats);
// The job without the members that etcd says have left. What it lacks is safe to remove however
// late, since none comes back. Throws Unavailable without a majority, or if `member` has no seat.
Job WithoutRetired(Job job, const NodeSpec& member, EtcdClient& etcd);
// For the seated members but this one, of which each client asks another first.
EtcdOptions OptionsForOthers(const Job& job, const EtcdSeats& seats, const NodeSpec& member);

}  // namespace paceline
