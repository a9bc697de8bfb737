#pragma once

#include <algorithm>
#include <string>

#include "core/protocol/wire/message.h"

namespace paceline {

// What a worker knows of those that it works with. See coordinator/companies.h.
class Company {
 public:
  // An empty name leaves the barrier.
  void Reach(std::string name, uint64_t number) {
    if (name != own_.name()) reached_by_all_ = 0;
    own_.set_name(std::move(name));
    own_.set_number(number);
  }
  bool AllHaveReached() const { return reached_by_all_ >= own_.number(); }
  // Of its pass, itself included.
  uint32_t sharers() const { return std::max(sharers_, 1U); }

  void OnView(const pb::View::Fleet& fleet) {
    sharers_ = fleet.sharers();
    if (fleet.reached_by_all().name() == own_.name())
      reached_by_all_ = fleet.reached_by_all().number();
  }
  void FillBeat(pb::WorkerBeat& beat) const {
    if (!own_.name().empty()) *beat.mutable_barrier() = own_;
  }

 private:
  pb::Barrier own_;
  uint64_t reached_by_all_ = 0;
  uint32_t sharers_ = 0;
};

}  // namespace paceline
