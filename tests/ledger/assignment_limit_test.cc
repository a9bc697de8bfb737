#include <gmock/gmock.h>

#include "core/protocol/coordinator/command_filter.h"

namespace paceline {
namespace {

using testing::ElementsAre;

struct Upload {
  uint64_t kib = 0;
  uint64_t seen_version = 0;
};

std::vector<uint64_t> PlacesKept(const std::vector<Upload>& uploads) {
  pb::Manifest manifest;
  for (const Upload& upload : uploads) {
    pb::Command& command = *manifest.add_commands();
    command.set_sequence(manifest.commands_size() - 1);
    command.set_has_upload(true);
    command.set_upload_kib(upload.kib);
    command.set_seen_version(upload.seen_version);
  }
  LimitAssignments(100 << 10, manifest);
  std::vector<uint64_t> places;
  for (const pb::Command& command : manifest.commands()) places.push_back(command.sequence());
  return places;
}

TEST(AssignmentLimit, KeepsAllThatFitInTheirOrder) {
  EXPECT_THAT(PlacesKept({{60, 2}, {40, 1}}), ElementsAre(0, 1));
}

TEST(AssignmentLimit, TheOldestGoFirst) {
  EXPECT_THAT(PlacesKept({{50, 3}, {50, 2}, {0, 4}, {50, 1}}), ElementsAre(1, 2, 3));
}

TEST(AssignmentLimit, OneThatIsTooLargeGoesAlone) {
  EXPECT_THAT(PlacesKept({{10, 2}, {500, 1}}), ElementsAre(1));
}

}  // namespace
}  // namespace paceline
