// What is recorded beside an etcd member's data.
#include <gtest/gtest.h>

#include "admin/standing/standing_exchange.h"
#include "runtime/config/files.h"

namespace paceline {
namespace {

// It told only which founding the member was to run in again. The record is in the member's log.
TEST(StoredStanding, Format1IsRead) {
  EXPECT_EQ(ParseStanding(ReadFile(STORED_FOLDER "/standing-1.json")), StoredStanding());
}

TEST(StoredStanding, Format2IsReadUnlessItIsDamaged) {
  std::string text = ReadFile(STORED_FOLDER "/standing-2.json");
  EXPECT_EQ(ParseStanding(text), (StoredStanding{"ads", {"record", "slots", 5, {2, 90}}}));
  text[text.find("7265")] = '6';
  EXPECT_EQ(ParseStanding(text), StoredStanding());
}

TEST(StoredStanding, ALaterFormatIsRefused) {
  EXPECT_THROW(ParseStanding(R"({"format":3})"), Error);
}

}  // namespace
}  // namespace paceline
