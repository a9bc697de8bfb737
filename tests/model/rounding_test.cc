#include "core/model/rounding.h"

#include <gmock/gmock.h>

#include <cmath>

#include "core/model/read_plan.h"
#include "paceline/errors.h"
#include "rounded_slices.h"

namespace paceline::rounded_slices {
namespace {

using testing::ElementsAre;
TEST(Rounding, SixteenBitsGoToTheNearestEvenAndStayFinite) {
  EXPECT_THAT(Rounded({257, 259, -257.5, 0, Limits::max()}, 1, Encoding::kBf16),
              ElementsAre(256, 260, -258, 0, 0x1.fep127F));
}

TEST(Rounding, LeavesAloneWhatIsNotMarked) {
  EXPECT_THAT(Rounded({1.001F, 257}, 2, Encoding::kFloat32), ElementsAre(1.001F, 257));
}

TEST(Rounding, ADenseTableGetsSixteenBitsAtLeast) {
  EXPECT_THAT(Rounded({0x1p-20F, 257}, 0, Encoding::kInt8), ElementsAre(0x1p-20F, 256));
}

TEST(Rounding, EightBitsMoveAValueByLessThanA126thOfItsRowsLargest) {
  for (uint32_t dim = 1; dim <= 130; ++dim) {
    Floats values = Draw(size_t{37} * dim, dim);
    for (size_t i = 0; i < values.size(); ++i)
      values[i] = std::ldexp(values[i], static_cast<int>(i / dim) * 5 - 90);
    const Floats rounded = Rounded(values, dim, Encoding::kInt8);
    for (size_t first = 0; first < values.size(); first += dim) {
      const auto [low, high] = std::ranges::minmax(std::span(values).subspan(first, dim));
      for (size_t i = first; i < first + dim; ++i)
        ASSERT_LT(std::abs(rounded[i] - values[i]), std::max(-low, high) / 126) << dim;
    }
  }
}

TEST(Rounding, EightBitsAreRightOnAverageEvenForValuesFarBelowTheScale) {
  constexpr int kDraws = 20000;
  const Floats row = {1, 0.001F, -0.0003F, 0.3333F, -0.77F, 0};
  Floats many;
  for (int i = 0; i < kDraws; ++i) many.insert(many.end(), row.begin(), row.end());
  const Floats by_row = Rounded(many, row.size(), Encoding::kInt8);
  Floats by_seed;
  for (int seed = 0; seed < kDraws; ++seed)
    std::ranges::copy(Rounded(row, row.size(), Encoding::kInt8, seed), std::back_inserter(by_seed));
  for (const Floats& draws : {by_row, by_seed}) {
    std::vector<double> means(row.size());
    for (size_t i = 0; i < draws.size(); ++i) means[i % row.size()] += double{draws[i]} / kDraws;
    EXPECT_THAT(means, testing::Pointwise(testing::DoubleNear(1.2e-4), row));  // Four deviations.
    EXPECT_EQ(means.back(), 0);
  }
}

TEST(Rounding, EightBitsKeepZerosAndStayFiniteAtBothEndsOfTheRange) {
  const Floats rounded =
      Rounded({0, 0, Limits::max(), Limits::lowest(), Limits::denorm_min(), 0}, 2, Encoding::kInt8);
  constexpr float kLargest = 127 * 0x1.fep120F;
  EXPECT_THAT(rounded, ElementsAre(0, 0, kLargest, -kLargest, 0, 0));
}

TEST(Rounding, OneSeedAlwaysGivesTheSameBytes) {
  const Payload slice = Push(Draw(999, 1), 9, Encoding::kInt8);
  EXPECT_EQ(DigestOf(RoundSlice(slice, 1)), DigestOf(RoundSlice(slice, 1)));
  EXPECT_NE(DigestOf(RoundSlice(slice, 1)), DigestOf(RoundSlice(slice, 2)));
  EXPECT_EQ(DigestOf(RoundSlice(RoundSlice(slice, 1), 2)), DigestOf(RoundSlice(slice, 1)));
}

// Logs hold these bytes, so they must mean the same in every release.
TEST(Rounding, ARowInEightBitsIsItsScaleAndThenItsBytes) {
  const Payload slice = RoundSlice(Push({254, -2, 0, 6}, 4, Encoding::kInt8), 1);
  EXPECT_THAT(DecodeSlice(slice)[0].ShareValues().text(),
              ElementsAre(0x00, 0x40, 127, '\xff', 0, 3, 0, 0));
}

TEST(Rounding, ARowOfWidth16Takes26BytesWithItsKey) {
  const Payload slice = Push(Draw(16000, 1), 16, Encoding::kInt8);
  const Payload rounded = RoundSlice(slice, 1);
  EXPECT_EQ(SizeOf(rounded) / 1000, 26);
  EXPECT_EQ(WideSizeOf(rounded), SizeOf(slice));
}

TEST(Rounding, ASumOfNarrowSlicesHasTheBitsOfTheSumOfTheirFloats) {
  for (const uint32_t dim : {0, 1, 7, 16, 60}) {
    std::vector<Payload> narrow;
    std::vector<Payload> wide;
    for (uint32_t i = 0; i < 7; ++i) {
      const Encoding encoding = std::array{Encoding::kFloat8, Encoding::kBf16, Encoding::kInt8,
                                           Encoding::kRotated4}[i % 4];
      narrow.push_back(RoundSlice(Push(Draw(size_t{7} * 16 * 60, i), dim, encoding), i));
      wide.push_back(WidenSlice(narrow.back()));
      if (i == 5) narrow.back() = wide.back();
      EXPECT_EQ(ValuesOf(Sum(narrow)), ValuesOf(Sum(wide))) << dim;
    }
  }
}

TEST(Rounding, ASumIsRoundedNoFurtherThanItsFinestPartAllows) {
  for (const uint32_t dim : {0, 2}) {
    const Payload coarse = Push({0, 0}, dim, Encoding::kInt8);
    const Payload exact = Push({1.001F, 257}, dim, Encoding::kFloat32);
    const Payload half = Push({1.001F, 257}, dim, Encoding::kBf16);
    EXPECT_THAT(ValuesOf(RoundSlice(Sum({coarse, exact, coarse}), 1)), ElementsAre(1.001F, 257));
    EXPECT_THAT(ValuesOf(RoundSlice(Sum({coarse, half, coarse}), 1)), ElementsAre(1, 256));
  }
}

TEST(Rounding, CountsForAdmissionStayExact) {
  const std::vector<Payload> steps(3, RoundSlice(Push({1, 2, 3}, 3, Encoding::kInt8), 1));
  const Payload sum = RoundSlice(Sum(steps, {TableIdOf("table")}), 1);
  const Sections sections = DecodeSlice(sum);
  ASSERT_EQ(sections.size(), 2);
  EXPECT_EQ(sections[0].encoding, Encoding::kInt8);
  EXPECT_EQ(sections[1].values[0], 2);
}

TEST(Rounding, AServerTakesNarrowGradientsButNoNarrowUpload) {
  const Payload slice = RoundSlice(Push({1, 2, 3}, 3, Encoding::kInt8), 1);
  const Catalog catalog = {{TableIdOf("table"), Spec(3, 0)}};
  EXPECT_NO_THROW(CheckGradientShapes(slice, catalog, {}));
  EXPECT_THROW(CheckUploadShapes(slice, catalog, {}), InvalidArgument);
}

TEST(Rounding, AServerRefusesNarrowValuesThatAreNotFinite) {
  const auto starting_with = [](uint16_t half, Encoding encoding) {
    Draft draft{{.encoding = encoding, .shape = 2, .rows = 1, .width = 2}};
    Payload slice = LayOutSlice({&draft, 1});
    draft.keys[0] = 0;
    draft.values[0] = std::bit_cast<float>(0x00800000U | half);
    return slice;
  };
  for (const Encoding encoding : {Encoding::kBf16, Encoding::kInt8}) {
    EXPECT_NO_THROW(CheckSliceContents(starting_with(0x7bff, encoding), {}));
    EXPECT_TRUE(std::isfinite(ValuesOf(starting_with(0x7bff, encoding))[0]));
    for (const uint16_t bad : {0x7f80, 0xff80, 0x7fc0})
      EXPECT_THROW(CheckSliceContents(starting_with(bad, encoding), {}), InvalidArgument);
  }
  EXPECT_THROW(CheckSliceContents(starting_with(0x7c00, Encoding::kInt8), {}), InvalidArgument);
}

// As a shard would answer if each value were its key, or its place in the shard's run, modulo 251.
Payload CountingAnswer(const Payload& query) {
  const Sections asked = DecodeSlice(query);
  Drafts drafts;
  for (const Section& section : asked) drafts.push_back({AnswerTo(section)});
  Payload answer = LayOutSlice(drafts);
  for (size_t i = 0; i < drafts.size(); ++i) {
    for (size_t at = 0; at < drafts[i].values.size(); ++at) {
      const uint64_t number = asked[i].keys.empty() ? at : asked[i].keys[at / drafts[i].width];
      drafts[i].values[at] = static_cast<float>(number % 251);
    }
  }
  return RoundAnswer(answer, query);
}

TEST(Rounding, ANarrowAnswerIsAssembledLikeAnExactOne) {
  pb::TableSpec blocked = Spec(0, size_t{37} * 21);
  blocked.mutable_blocks()->set_rows(37);
  blocked.mutable_blocks()->set_side(8);
  blocked.mutable_blocks()->set_columns(21);
  const std::vector<uint64_t> keys = {9, 2, 200, 2, 31, 77, 5, 140};
  for (const pb::TableSpec& spec : {Spec(0, 30'001), Spec(3, 0), blocked}) {
    const auto read = [&](Encoding coarsest, uint32_t shards) {
      TableKeys table{.spec = &spec, .coarsest = coarsest};
      if (spec.dim() > 0) table.keys = keys;
      const ReadPlan plan({&table, 1}, shards);
      std::vector<Payload> answers(shards);
      std::ranges::transform(plan.queries(), answers.begin(), CountingAnswer);
      const Bytes values = plan.Assemble(answers).front();
      return Floats(values.As<float>().begin(), values.As<float>().end());
    };
    for (const uint32_t shards : {1, 3})
      EXPECT_EQ(read(Encoding::kBf16, shards), read(Encoding::kFloat32, shards));
  }
}

}  // namespace
}  // namespace paceline::rounded_slices
