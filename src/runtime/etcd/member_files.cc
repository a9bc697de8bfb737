#include "runtime/etcd/member_files.h"

#include <google/protobuf/io/coded_stream.h>

#include <fstream>
#include <set>
#include <sstream>
#include <vector>

#include "core/protocol/wire/ledger.pb.h"
#include "runtime/etcd/api.pb.h"
#include "runtime/etcd/member_log.h"
#include "runtime/etcd/record_keys.h"

namespace paceline {
namespace {

// The log holds the swaps that failed too, and begins in the midst of them all. But a value that a
// later swap expects was really read from etcd, and the first swap that expects it has succeeded.
class SwapChain {
 public:
  // Whether this swap is known to have succeeded.
  bool Add(const std::string& expected, const std::string& desired) {
    if (!expected_.insert(expected).second) return false;
    const bool follows = desired_.contains(expected);
    desired_.insert(desired);
    return follows;
  }

 private:
  std::set<std::string> expected_;
  std::set<std::string> desired_;
};

// Every value that the key has had and that is still in the database's pages, in use or not. There
// each lies after its key and three numbers, as the fields of a protobuf message.
std::vector<std::string> ValuesInDatabase(const std::filesystem::path& data_dir,
                                          const std::string& key) {
  constexpr uint32_t kValueTag = 5 << 3 | 2;
  std::ostringstream contents;
  contents << std::ifstream(data_dir / "member" / "snap" / "db", std::ios::binary).rdbuf();
  const std::string_view bytes = contents.view();
  std::vector<std::string> values;
  for (size_t at = bytes.find(key); at != bytes.npos; at = bytes.find(key, at + 1)) {
    const std::string_view rest = bytes.substr(at + key.size(), INT32_MAX);
    google::protobuf::io::CodedInputStream fields(reinterpret_cast<const uint8_t*>(rest.data()),
                                                  static_cast<int>(rest.size()));
    uint64_t number = 0;
    uint32_t tag = 0;
    for (int field = 0; field < 4 && tag != kValueTag; ++field) {
      tag = fields.ReadTag();
      fields.ReadVarint64(&number);
    }
    if (tag == kValueTag) values.emplace_back(rest.substr(fields.CurrentPosition(), number));
  }
  return values;
}

std::string FindSlotMap(const std::vector<std::string>& candidates, uint64_t hash) {
  const auto found = std::ranges::find(candidates, hash, HashOfSlotMap);
  return found == candidates.end() ? "" : *found;
}

}  // namespace

MemberFiles ReadMemberFiles(const std::filesystem::path& data_dir, const std::string& job_id) {
  const MemberLog log = ReadMemberLog(data_dir);
  MemberFiles files{.damaged = log.damaged};
  SwapChain chain;
  std::vector<std::string> slot_maps;
  etcd_api::Request request;
  for (const MemberLog::Entry& entry : log.entries) {
    if (!request.ParseFromString(entry.request)) continue;
    if (request.has_put()) files.other_key = request.put().key();
    const etcd_api::Transaction& swap = request.transaction();
    for (const etcd_api::Transaction::Operation& operation : swap.then()) {
      if (!operation.has_put()) continue;
      const etcd_api::Transaction::Put& put = operation.put();
      if (put.key() == SlotMapKeyOf(job_id)) {
        slot_maps.push_back(put.value());
      } else if (put.key() != RecordKeyOf(job_id)) {
        files.other_key = put.key();
      } else if (!swap.conditions().empty() && chain.Add(swap.conditions(0).value(), put.value())) {
        files.floor = {.record = put.value(), .cluster = log.cluster, .place = entry.place};
      }
    }
  }

  pb::CommitRecord record;
  if (!record.ParseFromString(files.floor.record) || record.slot_map_hash() == 0) return files;
  std::string& slot_map = files.floor.slot_map;
  slot_map = FindSlotMap(slot_maps, record.slot_map_hash());
  if (slot_map.empty())
    slot_map =
        FindSlotMap(ValuesInDatabase(data_dir, SlotMapKeyOf(job_id)), record.slot_map_hash());
  files.damaged = files.damaged || slot_map.empty();
  return files;
}

}  // namespace paceline
