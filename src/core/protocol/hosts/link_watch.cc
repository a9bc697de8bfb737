#include "core/protocol/hosts/link_watch.h"

#include <utility>

namespace paceline {
namespace {

constexpr Duration kHarmlessCut = std::chrono::seconds(3);

}  // namespace

bool LinkWatch::ShouldRedial(size_t member, EtcdWarden::Survey survey, Time now) {
  const EtcdStanding own = survey[member].value_or(EtcdStanding());
  bool redial = false;
  for (size_t i = 0; i < survey.size(); ++i) {
    const std::optional<EtcdStanding>& other = survey[i];
    if (!other) {
      links_[i].cut = true;
      continue;
    }
    const Link before = std::exchange(links_[i], {now, {own.run, other->run}});
    // A new process has new connections anyway.
    if (!before.cut || now - before.heard < kHarmlessCut || before.runs != links_[i].runs ||
        own.run == 0 || other->run == 0) {
      continue;
    }
    // Only one of the two, and not one that the majority needs if the other is outside it.
    redial = redial || (own.led == other->led ? member > i : !own.led);
  }
  return redial;
}

}  // namespace paceline
