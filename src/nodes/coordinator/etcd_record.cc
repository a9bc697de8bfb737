#include "nodes/coordinator/etcd_record.h"

#include <spdlog/spdlog.h>

#include <asio/post.hpp>
#include <thread>

#include "runtime/etcd/record_keys.h"

namespace paceline {
namespace {

constexpr Duration kRetryInterval = 10ms;
// Every request passes etcd's leader. So one stall there fails them all, whichever member is asked.
constexpr Duration kLongestElection = 1s;

struct Stored {
  std::string record;
  std::string slot_map;
};

Stored Split(const std::string& value) {
  pb::CommitRecord record;
  if (!record.ParseFromString(value) || record.format() == 1 ||
      (record.slot_map().assignments().empty() && !record.slot_map().has_layout())) {
    return {value, ""};
  }
  std::string slot_map = record.slot_map().SerializeAsString();
  record.clear_slot_map();
  record.set_slot_map_hash(HashOfSlotMap(slot_map));
  return {record.SerializeAsString(), std::move(slot_map)};
}

}  // namespace

EtcdRecord::EtcdRecord(const EtcdOptions& etcd, const std::string& job_id, Etcd kind)
    : etcd_(etcd), kind_(kind), key_(RecordKeyOf(job_id)), slot_map_key_(SlotMapKeyOf(job_id)) {}

void EtcdRecord::Read(Done done) {
  Ask([this] { return WithSlotMap(etcd_.Read(key_)); }, std::move(done));
}

void EtcdRecord::Swap(std::string expected, std::string desired, Done done) {
  Ask([this, expected = std::move(expected),
       desired = std::move(desired)] { return Store(expected, desired); },
      std::move(done));
}

std::string EtcdRecord::Store(const std::string& expected, const std::string& desired) {
  const Stored before = Split(expected);
  const Stored after = Split(desired);
  std::map<std::string, std::string> others;
  if (after.slot_map != before.slot_map) others[slot_map_key_] = after.slot_map;
  if (!after.slot_map.empty()) slot_map_ = after.slot_map;
  return WithSlotMap(etcd_.Swap(key_, before.record, after.record, others));
}

std::string EtcdRecord::WithSlotMap(std::string stored) {
  pb::CommitRecord record;
  if (!record.ParseFromString(stored) || record.slot_map_hash() == 0) return stored;
  if (HashOfSlotMap(slot_map_) != record.slot_map_hash()) slot_map_ = etcd_.Read(slot_map_key_);
  if (!AddSlotMap(slot_map_, record))
    throw Unavailable("etcd's key " + slot_map_key_ + " does not match the commit record");
  return record.SerializeAsString();
}

void EtcdRecord::UseMember(size_t index) {
  asio::post(thread_, [this, index] { etcd_.set_current(index); });
}

void EtcdRecord::PassOver(std::vector<bool> gone) {
  asio::post(thread_, [this, gone = std::move(gone)] { etcd_.PassOver(gone); });
}

void EtcdRecord::Stop() {
  thread_.stop();
  thread_.join();
}

void EtcdRecord::Ask(std::function<std::string()> request, Done done) {
  asio::post(thread_, [this, request = std::move(request), done = std::move(done)] {
    const Time start = Time::clock::now();
    RecordAnswer answer;
    try {
      std::string held = request();
      if (kind_ == Etcd::kBundled) {
        if (held.empty()) throw Unavailable("etcd is new, and has yet to be given the record");
        life_ = etcd_.cluster();
      }
      answer = std::move(held);
      if (!reachable_.exchange(true))
        spdlog::info("etcd answers again, after {:.1f} s", ToSeconds(Time::clock::now() - failed_));
      logged_failures_.clear();
    } catch (const Unavailable& error) {
      if (reachable_) failed_ = start;
      if (start - failed_ >= kLongestElection && logged_failures_.insert(error.what()).second)
        spdlog::warn("{}", error.what());
      // The next member is tried at once, but an etcd that refuses at once must not be hammered.
      if (!reachable_.exchange(false)) std::this_thread::sleep_until(start + kRetryInterval);
    }
    member_in_use_ = etcd_.current();
    done(std::move(answer));
  });
}

}  // namespace paceline
