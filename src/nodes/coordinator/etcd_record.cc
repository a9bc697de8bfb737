#include "nodes/coordinator/etcd_record.h"

#include <spdlog/spdlog.h>

#include <asio/post.hpp>
#include <thread>

#include "core/base/hash.h"

namespace paceline {
namespace {

constexpr Duration kRetryInterval = 10ms;

struct Stored {
  std::string record;
  std::string seating;
};

uint64_t HashOfSeating(const std::string& seating) { return HashOf(seating) | 1; }

Stored Split(const std::string& value) {
  pb::CommitRecord record;
  if (!record.ParseFromString(value) || record.format() == 1 ||
      record.seating().assignments().empty()) {
    return {value, ""};
  }
  std::string seating = record.seating().SerializeAsString();
  record.clear_seating();
  record.set_seating_hash(HashOfSeating(seating));
  return {record.SerializeAsString(), std::move(seating)};
}

}  // namespace

EtcdRecord::EtcdRecord(const EtcdOptions& etcd, const std::string& job_id)
    : etcd_(etcd),
      key_("/paceline/" + job_id + "/record"),
      seating_key_("/paceline/" + job_id + "/seating") {}

void EtcdRecord::Read(Done done) {
  Ask([this] { return WithSeating(etcd_.Read(key_)); }, std::move(done));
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
  if (after.seating != before.seating) others[seating_key_] = after.seating;
  if (!after.seating.empty()) seating_ = after.seating;
  return WithSeating(etcd_.Swap(key_, before.record, after.record, others));
}

std::string EtcdRecord::WithSeating(std::string stored) {
  pb::CommitRecord record;
  if (!record.ParseFromString(stored) || record.seating_hash() == 0) return stored;
  if (HashOfSeating(seating_) != record.seating_hash()) seating_ = etcd_.Read(seating_key_);
  if (HashOfSeating(seating_) != record.seating_hash() ||
      !record.mutable_seating()->ParseFromString(seating_)) {
    throw Unavailable("etcd's key " + seating_key_ + " does not match the commit record");
  }
  record.clear_seating_hash();
  return record.SerializeAsString();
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
      answer = request();
      if (!reachable_.exchange(true)) spdlog::info("etcd answers again");
      logged_failures_.clear();
    } catch (const Unavailable& error) {
      if (logged_failures_.insert(error.what()).second) spdlog::warn("{}", error.what());
      // The next member is tried at once, but an etcd that refuses at once must not be hammered.
      if (!reachable_.exchange(false)) std::this_thread::sleep_until(start + kRetryInterval);
    }
    done(std::move(answer));
  });
}

}  // namespace paceline
