#include "client/catalog.h"
#include "client/driver.h"
#include "client/read.h"
#include "paceline/paceline.h"
#include "protocol/ledger/pins.h"
#include "protocol/ledger/schedule.h"

namespace paceline {
namespace {

// After this a hold is left to lapse.
constexpr Duration kReleaseTimeout = 1s;

pb::Command PinCommand(uint64_t hold, bool release) {
  pb::Command command;
  command.mutable_pin()->set_hold(hold);
  command.mutable_pin()->set_release(release);
  return command;
}

int64_t PresentBound(Driver& driver) {
  return driver.With([](const Session& session) {
    return BoundAt(session.view().schedule(), session.view().minimum()).value();
  });
}

}  // namespace

struct Observer::State {
  struct Renewal {
    Time due = std::chrono::steady_clock::now() + kPinRenewalInterval;
    uint64_t command = 0;  // Until it is answered.
  };

  explicit State(const std::string& job) : driver(job, Role::kWorker) {
    driver.OnTick(std::bind_front(&State::RenewHolds, this));
  }
  ~State() { driver.Stop(); }

  // A hold that has lapsed shows in the next read.
  void RenewHolds(Session& session) {
    for (auto& [hold, renewal] : holds) {
      if (renewal.command != 0) {
        if (session.TakeOutcome(renewal.command)) renewal = {};
      } else if (std::chrono::steady_clock::now() >= renewal.due) {
        renewal.command = session.Submit(PinCommand(hold, /*release=*/false));
      }
    }
  }

  Driver driver;
  std::map<uint64_t, Renewal> holds;  // On pinned versions. The driver's lock guards them.
};

struct Snapshot::State {
  ~State() {
    Driver& driver = observer->driver;
    driver.With([&](Session&) { observer->holds.erase(hold); });
    try {
      driver.Run("to release a snapshot", PinCommand(hold, /*release=*/true),
                 DeadlineAfter(driver.gave_up() ? 0s : kReleaseTimeout));
    } catch (const Error&) {
      return;
    }
  }

  std::shared_ptr<Observer::State> observer;
  uint64_t hold = 0;
  Version version = 0;
};

Observer observe(const std::string& job) {
  return Observer(std::make_shared<Observer::State>(job));
}

Table Observer::table(std::string_view name, Timeout timeout) {
  return LookUpTable(state_->driver, name, DeadlineAfter(timeout));
}

std::vector<TableInfo> Observer::tables(Timeout timeout) {
  return ListTables(state_->driver, DeadlineAfter(timeout));
}

Read Observer::read(const std::vector<Query>& queries, Timeout timeout) {
  Driver& driver = state_->driver;
  const Deadline deadline = DeadlineAfter(timeout);
  driver.Barrier(deadline);
  return Read(std::make_shared<const Read::State>(
      ReadAfresh(driver, Resolve(driver, queries), std::nullopt, PresentBound(driver), deadline)));
}

Snapshot Observer::snapshot(const SnapshotOptions& options) {
  const Deadline deadline = DeadlineAfter(options.timeout);
  pb::Command command;
  command.mutable_pin()->set_may_be_older(options.may_be_older);
  // Made first, so that a hold which comes after the timeout is released too.
  const auto snapshot = std::make_shared<Snapshot::State>();
  snapshot->observer = state_;
  state_->driver.With([&](Session& session) {
    snapshot->hold = session.Submit(std::move(command));
    state_->holds[snapshot->hold];
  });
  snapshot->version =
      state_->driver.AwaitOutcome("to take a snapshot", snapshot->hold, deadline).pinned();
  return Snapshot(snapshot);
}

uint64_t Snapshot::version() const { return state_->version; }

Read Snapshot::read(const std::vector<Query>& queries, Timeout timeout) const {
  Driver& driver = state_->observer->driver;
  Read::State read = ReadAfresh(driver, Resolve(driver, queries), std::nullopt,
                                PresentBound(driver), DeadlineAfter(timeout), state_->version);
  read.freshness.version = state_->version;  // Also if no shard was asked.
  return Read(std::make_shared<const Read::State>(std::move(read)));
}

}  // namespace paceline
