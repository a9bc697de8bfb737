#include "coordinator/etcd_record.h"

#include <spdlog/spdlog.h>

#include <asio/post.hpp>
#include <thread>

namespace paceline {
namespace {

constexpr Duration kRetryInterval = 10ms;

}  // namespace

EtcdRecord::EtcdRecord(const EtcdOptions& etcd, const std::string& job_id)
    : etcd_(etcd), key_("/paceline/" + job_id + "/record") {}

void EtcdRecord::Read(Done done) {
  Ask([this] { return etcd_.Read(key_); }, std::move(done));
}

void EtcdRecord::Swap(std::string expected, std::string desired, Done done) {
  Ask([this, expected = std::move(expected),
       desired = std::move(desired)] { return etcd_.Swap(key_, expected, desired); },
      std::move(done));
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
