// What a host records beside its etcd member's data.
#include <gtest/gtest.h>

#include "admin/standing/standing_exchange.h"
#include "runtime/config/files.h"

namespace paceline {
namespace {

TEST(StoredStanding, Format1IsRead) {
  EXPECT_EQ(ParseStanding(ReadFile(STORED_FOLDER "/standing-1.json")),
            (EtcdStanding{.founding = 2, .established = true}));
}

TEST(StoredStanding, ALaterFormatIsRefused) {
  EXPECT_THROW(ParseStanding(R"({"established":true,"format":2,"founding":2})"), Error);
}

}  // namespace
}  // namespace paceline
