// The bytes that a pass has seen, and where. FileRecord.known has five words for each pair of a
// path and a hash: a hash of the path, the stamp, the two halves of the hash, and the opening.
// A file may have aliases: the hashes that it would have if the pass were given a folder further
// up. Each has an entry too, with half the alias in place of the path, and with no stamp.
// Text that is too short for an opening has 0 or 1 in its place.
// Parquet has its `bytes_key` there. Up to rules 11, its hash as it was read was an alias too.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "core/protocol/wire/ledger.pb.h"

namespace paceline {

constexpr size_t kHashBytes = 16;

// Indexes only the entries that bear on some readings, since a record may have 350,000.
class KnownFiles {
 public:
  KnownFiles(pb::FileRecord& record, std::span<const pb::Reading> readings);

  // Of one of those readings, whose hash may be followed by aliases. Returns the one hash by which
  // the pass knows the file, or is to know it.
  std::string Identify(const pb::Source& file);
  void NoteAliases(const pb::Source& file, std::string_view hash);

  // Each of these takes the Source of one of those readings, with that one hash.
  bool HasBytes(const pb::Source& file) const;
  bool HasPath(const pb::Source& file) const;
  bool HasOpening(const pb::Source& file) const;
  // In any partition. False unless the reading has a `key_as_read`.
  bool MayHaveMoved(const pb::Reading& reading) const;
  // Of the file that had its `key_as_read` as an alias. Empty if none did.
  std::string HashAsRead(const pb::Reading& reading) const;
  // Returns whether these bytes are new at this path.
  bool Note(const pb::Source& file);
  void NoteTakenText(const pb::Source& file);

 private:
  void Enter(int entry);
  void Add(uint64_t path, uint64_t stamp, std::string_view hash, uint64_t opening);
  bool Has(std::string_view hash) const;
  std::string HashAt(int entry) const;

  google::protobuf::RepeatedField<uint64_t>& words_;
  // Entries, each as the place of its first word. Only keys of the readings are in these maps.
  absl::flat_hash_map<uint64_t, std::vector<int>> by_path_, by_hash_;
  absl::flat_hash_map<uint64_t, bool> has_opening_;
};

int CountKnown(const pb::FileRecord& record);
// Those of the stamps whose files need no read.
absl::flat_hash_set<uint64_t> KnownAmong(const pb::FileRecord& record,
                                         const google::protobuf::RepeatedField<uint64_t>& stamps);
// Adds the kin for each of the traces that has any.
void FindKin(const pb::FileRecord& record, const google::protobuf::RepeatedField<uint64_t>& traces,
             pb::Findings& findings);
// Has every file with these bytes read again, so that the pass learns which of them are still
// there.
void ForgetStamps(pb::PassRecord& pass, std::string_view hash);

// 64 bits that stand for a part's bytes, or for its path if it has no hash.
uint64_t KeyOf(const pb::Source& file);
// The same in any partition, if the file was read under rules 12.
uint64_t BytesKeyOf(const pb::Source& file);
absl::flat_hash_set<uint64_t> KeysOfKnown(const pb::FileRecord& record);
// Each is the hash of a path, and the key of bytes that have lain there.
absl::flat_hash_set<std::pair<uint64_t, uint64_t>> PlacesOfKnown(const pb::FileRecord& record);

}  // namespace paceline
