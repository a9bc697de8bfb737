// The hashes that workers make of the files they train, and report in a step and a listing. They
// tell a file from one that only looks like it, and a new table from one that was written again.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <span>
#include <vector>

#include "core/protocol/wire/ledger.pb.h"

namespace paceline {

class FileDigests {
 public:
  FileDigests(pb::PassRecord& pass, uint32_t rules);

  // Whether the pass has finished all files with this sample, and has their whole hashes.
  bool CanTell(const pb::Origin& origin) const;
  bool HasWhole(const pb::Origin& origin) const;
  // Whether a file with this sample and these times has been listed at this path.
  bool HasSeen(const pb::Origin& origin) const;
  // Notes the new parts, and what the listing reports. A table gets the heads it may begin with.
  void Take(const pb::Listing& listing, std::span<pb::Part> added);

 private:
  void TakeWholes(const pb::Listing& listing, std::span<const pb::Part> added);
  void TakeHeads(const pb::Listing& listing, std::span<const pb::Part> added);
  void FollowHeads(const pb::Listing& listing, std::span<const pb::Part> added);
  void TakeSightings(const pb::Listing& listing);
  void AddWhole(uint64_t sample, uint64_t whole);

  pb::PassRecord& pass_;
  const uint32_t rules_;
  absl::flat_hash_set<uint64_t> sightings_;
  absl::flat_hash_map<uint64_t, std::vector<int>> wholes_;  // Their places, by sample.
  absl::flat_hash_set<uint64_t> unfinished_;                // Samples.
};

// Takes the hashes that a step reports.
void NoteDigests(pb::PassRecord& pass, const pb::Part& part);
// The hash of a damaged file would make its good copy a new file.
void DistrustWholes(pb::PassRecord& pass, uint64_t sample);
// Frees that many bytes if it can, so that digests never cost a pass the room for a file.
void ForgetDigests(pb::PassRecord& pass, size_t bytes);

}  // namespace paceline
