#include <gtest/gtest.h>

#include "testing/faults/firewall.h"

// Where the machine allows no private network, the tests of partitions say so and are skipped.
int main(int argc, char** argv) {
  if (paceline::InPrivateNetwork() || paceline::CanMakePrivateNetwork()) {
    paceline::EnterPrivateNetwork();
  }
  testing::InitGoogleTest(&argc, argv);
  return RUN_ALL_TESTS();
}
