#pragma once

#include <cstdint>
#include <filesystem>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "runtime/config/job.h"

namespace paceline {

struct HostSpec {
  std::string host;
  std::string zone;
};

// One "HOST ZONE" a line. A host without a zone is a zone of its own. '#' starts a comment.
std::vector<HostSpec> ParseHosts(std::string_view text);

struct Layout {
  uint32_t shards = 2;
  uint32_t replicas = 3;
  uint32_t spares = 0;
  std::vector<HostSpec> spare_hosts;  // Each gets as many spares as any other host has replicas.
  uint16_t first_port = 7100;         // Each node takes two on its host.
  std::filesystem::path data_dir = "/var/lib/paceline";
};

// Throws InvalidArgument for a count that is out of range.
void CheckLayout(const Layout& layout);

// Gives the job three coordinators, its servers, and with `etcd_on_hosts` its etcd. Each shard is
// spread over as many zones as there are, and the hosts get even shares of replicas and of
// primaries. Throws InvalidArgument if one host, or one of several zones, would hold half of a
// shard or more. The first few hosts with spare servers get a spare of the other roles too.
void PlaceNodes(const std::vector<HostSpec>& hosts, const Layout& layout, Job& job);
// Likewise gives it the servers of its `next_layout`, with as many replicas and spares as it has,
// on ports that it does not use. A machine that is not among `hosts` stays a spare machine if it
// has servers other than those that are `gone`, and all of them are spares.
void PlaceNextServers(const std::vector<HostSpec>& hosts, uint32_t shards,
                      const std::set<std::string>& gone, Job& job);
// Either the old servers' folders or the new ones' are deleted in the end. Throws InvalidArgument
// if one of `leaving` holds a folder or a file that the job needs without them.
void RequireOwnFolders(const Job& job, const std::vector<ServerSpec>& leaving);
// Its number of replicas and of spares, and where its ports and folders are.
Layout LayoutLike(const Job& job, uint32_t shards);
// Every address in the job file.
std::set<std::string> AddressesOf(const Job& job);

}  // namespace paceline
