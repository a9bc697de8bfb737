#include "core/model/bf16.h"

#include <gmock/gmock.h>

#include <limits>

#include "core/model/slice.h"
#include "core/model/slice_format.h"
#include "paceline/errors.h"

namespace paceline {
namespace {

using testing::ElementsAre;

class Bf16 : public testing::Test {
 protected:
  Bf16() {
    lossy_.set_name("lossy");
    lossy_.set_dim(1);
    lossy_.mutable_optimizer()->set_kind(pb::Optimizer::SGD);
    lossy_.mutable_optimizer()->set_clip(1);  // So it takes any finite value.
    exact_.set_name("exact");
    exact_.set_size(1);
  }

  Payload Narrowed(const std::vector<float>& values) {
    std::vector<uint64_t> keys(values.size());
    for (size_t i = 0; i < keys.size(); ++i) keys[i] = i;
    const std::vector<float> one = {1.001F};
    const std::vector<TableRows> rows = {{&lossy_, keys, values}, {&exact_, {}, one}};
    return NarrowSlice(SplitIntoSlices(rows, 1)[0],
                       [](TableId id) { return id == TableIdOf("lossy"); });
  }

  pb::TableSpec lossy_;
  pb::TableSpec exact_;
};

TEST_F(Bf16, RoundsToNearestEvenStaysFiniteAndLeavesOtherTablesAlone) {
  const Payload slice =
      WidenSlice(Narrowed({257, 259, -257.5, 0, std::numeric_limits<float>::max()}));
  const Sections sections = DecodeSlice(slice);
  ASSERT_EQ(sections.size(), 2);
  const auto floats = [](const Section& section) {
    return std::vector(section.values.begin(), section.values.end());
  };
  EXPECT_THAT(floats(sections[0]), ElementsAre(256, 260, -258, 0, 0x1.fep127F));
  EXPECT_EQ(sections[0].keys.back(), 4);
  EXPECT_THAT(floats(sections[1]), ElementsAre(1.001F));
}

TEST_F(Bf16, TakesHalfTheRoomAndIsNeverStored) {
  const Payload slice = Narrowed(std::vector<float>(1000, 1));
  EXPECT_EQ(SizeOf(WidenSlice(slice)) - SizeOf(slice), 2000);
  const Catalog catalog = {{TableIdOf("lossy"), lossy_}, {TableIdOf("exact"), exact_}};
  EXPECT_THROW(CheckGradientShapes(slice, catalog, {}), InvalidArgument);
  EXPECT_NO_THROW(CheckGradientShapes(WidenSlice(slice), catalog, {}));
}

}  // namespace
}  // namespace paceline
