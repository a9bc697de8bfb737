#include "admin/dashboard/history.h"

#include <algorithm>

#include "admin/status/status_json.h"
#include "core/base/wall_clock.h"

namespace paceline {
namespace {

using nlohmann::json;

constexpr Duration kPeriod = 1s;
constexpr Duration kPatience = 500ms;
constexpr size_t kSamplesKept = 900;
constexpr int kEventsShown = 50;

Report Ask(Operator& connection) {
  Report report;
  try {
    report.status = connection.FetchStatus(kPatience, /*events=*/true);
  } catch (const Error&) {
    // An empty status leaves a gap in the charts.
  }
  report.taken = Time::clock::now();
  return report;
}

// Workers report their time in lumps, so a rate must span several steps or it swings wildly.
size_t SamplesInARate(const pb::Status& status) {
  constexpr double kSteps = 6;
  return std::clamp(kSteps * status.pace_seconds() / ToSeconds(kPeriod), 3.0, 60.0);
}

json SampleOf(const Report& earlier, const Report& later) {
  json sample = RatesJson(RatesBetween(earlier, later));
  sample["unix_millis"] = UnixMillisNow();
  if (const auto bound = later.Bound()) sample["bound"] = *bound;
  return sample;
}

}  // namespace

StatusHistory::StatusHistory(const std::string& job)
    : connection_(job), thread_(std::bind_front(&StatusHistory::Follow, this)) {}

void StatusHistory::Follow(const std::stop_token& stop) {
  std::condition_variable_any only_stop_wakes;
  std::deque<Report> window;
  std::unique_lock lock(mutex_);
  while (!only_stop_wakes.wait_for(lock, stop, kPeriod, [&] { return stop.stop_requested(); })) {
    lock.unlock();
    const Report& latest = window.emplace_back(Ask(connection_));
    while (window.size() > SamplesInARate(latest.status) + 1) window.pop_front();
    json sample = SampleOf(window.front(), latest);
    lock.lock();
    if (samples_.size() == kSamplesKept) samples_.pop_front();
    samples_.push_back(std::move(sample));
    if (latest.status.active()) {
      events_ = latest.status.events();
    } else {
      window.clear();
    }
  }
}

json StatusHistory::Json() const {
  const std::scoped_lock lock(mutex_);
  json events = json::array();
  for (int i = std::max(events_.size() - kEventsShown, 0); i < events_.size(); ++i) {
    events.push_back({{"unix_millis", events_[i].unix_millis()},
                      {"kind", events_[i].kind()},
                      {"text", events_[i].text()}});
  }
  return {{"samples", samples_}, {"events", events}};
}

}  // namespace paceline
