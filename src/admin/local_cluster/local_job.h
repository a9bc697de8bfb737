#pragma once

#include <filesystem>

#include "admin/local_cluster/local_cluster.h"

namespace paceline {

// Writes a new job, with its secret and etcd's certificates, into an existing folder.
Job MakeLocalJob(const std::filesystem::path& folder, const ClusterShape& shape);

// Gives the job the servers of its `next_layout`, with as many replicas and spares as it has.
void AddNextLocalServers(uint32_t shards, Job& job);

// Rewrites the job with another id, secret, addresses and etcd certificates. Its data stays valid.
void GiveNewIdentity(Job& job);

// Throws InvalidArgument if the shape asks for anything that the job was not made with.
void CheckAgrees(const ClusterShape& shape, const Job& job);

}  // namespace paceline
