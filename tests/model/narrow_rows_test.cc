// Rows in 4 and 2 bits, and towers in 8.
#include <gmock/gmock.h>

#include <cmath>

#include "core/model/joint_read.h"
#include "core/model/shard.h"
#include "paceline/errors.h"
#include "rounded_slices.h"

namespace paceline::rounded_slices {
namespace {

double Dot(std::span<const float> a, std::span<const float> b) {
  return std::inner_product(a.begin(), a.end(), b.begin(), 0.0, std::plus(),
                            [](double x, double y) { return x * y; });
}

// As a share of the length of `exact`.
double ErrorOf(std::span<const float> rounded, std::span<const float> exact) {
  const double squares = Dot(exact, exact);
  return std::sqrt((Dot(rounded, rounded) - 2 * Dot(rounded, exact) + squares) / squares);
}

Encoding EncodingOf(const Payload& slice) { return DecodeSlice(slice)[0].encoding; }

class Rotated : public testing::TestWithParam<Encoding> {
 protected:
  static double UsualError() { return GetParam() == Encoding::kRotated4 ? 0.11 : 0.37; }
};
INSTANTIATE_TEST_SUITE_P(InFourAndTwoBits, Rotated,
                         testing::Values(Encoding::kRotated4, Encoding::kRotated2));

TEST_P(Rotated, RowsOfAnyWidthAndSizeErrAcrossThemselvesByTheStatedShare) {
  constexpr size_t kRows = 61;
  for (uint32_t dim = 1; dim <= 200; ++dim) {
    Floats values = Draw(kRows * dim, dim);
    for (size_t i = 0; i < values.size(); ++i)
      values[i] = std::ldexp(values[i], static_cast<int>(i / dim) * 3 - 90);
    const Payload slice = RoundSlice(Push(values, dim, GetParam()), dim);
    ASSERT_EQ(EncodingOf(slice), GetParam());
    const Floats rounded = ValuesOf(slice);
    double mean_error = 0;
    for (size_t first = 0; first < values.size(); first += dim) {
      const auto exact = std::span(values).subspan(first, dim);
      const auto row = std::span(rounded).subspan(first, dim);
      ASSERT_NEAR(Dot(row, exact) / Dot(exact, exact), 1, 1.0 / 250) << dim;
      mean_error += ErrorOf(row, exact) / kRows;
    }
    ASSERT_LT(mean_error, 1.1 * UsualError()) << dim;
  }
}

// The worst case for a bias. One round of signs would leave these with one as large as the error.
TEST_P(Rotated, RowsAreRightOnAverageEvenIfAFewValuesOutweighTheRest) {
  constexpr size_t kDraws = 4000;
  for (const uint32_t dim : {16, 64}) {
    if (dim < 64 && GetParam() == Encoding::kRotated2) continue;  // No worker asks for that.
    for (const size_t large : {1, 2, 4}) {
      Floats row = Draw(dim, 1);
      std::fill_n(row.begin(), large, 30);
      const std::vector<const float*> rows(kDraws, row.data());
      const RotatedRows format{dim, GetParam() == Encoding::kRotated4 ? 4U : 2U};
      std::vector<std::byte> bytes(RotatedRows::kSeedBytes + kDraws * format.row_bytes());
      EncodeRotated(format, rows, /*seed=*/7, bytes.data());
      Floats mean(dim);
      std::vector<RowSum> sums;
      for (size_t at = RotatedRows::kSeedBytes; at < bytes.size(); at += format.row_bytes())
        sums.push_back({&bytes[at], mean.data(), /*first=*/false});
      SumRotatedRows(format, bytes.data(), sums);
      for (float& value : mean) value /= kDraws;
      EXPECT_LT(ErrorOf(mean, row), UsualError() / (dim < 64 ? 2 : 5)) << dim << " " << large;
    }
  }
}

TEST_P(Rotated, RowsKeepZerosAndStayFiniteAtBothEndsOfTheRange) {
  Floats values;
  for (const float value : {0.0F, Limits::denorm_min(), Limits::max(), Limits::lowest()})
    values.insert(values.end(), 128, value);
  const Payload slice = RoundSlice(Push(values, 64, GetParam()), 1);
  ASSERT_EQ(EncodingOf(slice), GetParam());
  EXPECT_NO_THROW(CheckSliceContents(slice, {}));
  const Floats rounded = ValuesOf(slice);
  EXPECT_THAT(Floats(rounded.begin(), rounded.begin() + 256), testing::Each(0));
  EXPECT_TRUE(AllWithin(rounded, Limits::max()));
}

TEST_P(Rotated, RowsKeepEightBitsIfAColumnIsMaskedOrFarLarger) {
  for (const float factor : {0.0F, 0.03F, 1.0F, 30.0F}) {
    Floats values = Draw(size_t{500} * 16, 1);
    for (size_t i = 5; i < values.size(); i += 16) values[i] *= factor;
    for (size_t i = 0; i < values.size(); i += 7) values[i] = 0;  // As dropout would.
    EXPECT_EQ(EncodingOf(RoundSlice(Push(values, 16, GetParam()), 1)),
              factor == 1 ? GetParam() : Encoding::kInt8);
  }
}

TEST_P(Rotated, RowsThatAreMostlyZerosKeepEightBitsIfAColumnIsMaskedOrFarSmaller) {
  for (const float factor : {0.0F, 0.003F, 1.0F}) {
    Floats values = Draw(size_t{500} * 16, 1);
    for (size_t i = 5; i < values.size(); i += 16) values[i] *= factor;
    for (size_t i = 0; i < values.size(); ++i) values[i] *= Mix(i) % 4 == 0 ? 1 : 0;
    EXPECT_EQ(EncodingOf(RoundSlice(Push(values, 16, GetParam()), 1)),
              factor == 1 ? GetParam() : Encoding::kInt8);
  }
}

TEST_P(Rotated, RowsKeepEightBitsIfTheyDifferLittle) {
  for (const float offset : {1.0F, 5.0F}) {
    Floats values = Draw(size_t{500} * 16, 1);
    for (float& value : values) value += offset;
    EXPECT_EQ(EncodingOf(RoundSlice(Push(values, 16, GetParam()), 1)),
              offset == 1 ? GetParam() : Encoding::kInt8);
  }
}

TEST_P(Rotated, RowsKeepEightBitsIfTheyAreTooFewToJudge) {
  for (const size_t rows : {1, 7, 8}) {
    EXPECT_EQ(EncodingOf(RoundSlice(Push(Draw(rows * 16, 1), 16, GetParam()), 1)),
              rows == 8 ? GetParam() : Encoding::kInt8);
  }
}

TEST_P(Rotated, AServerRefusesAScaleThatCouldOverflowInAnyPiece) {
  const auto with_last_scale = [](uint16_t scale) {
    Draft draft{{.encoding = GetParam(), .shape = 80, .rows = 2, .width = 80}};
    Payload slice = LayOutSlice({&draft, 1});
    std::ranges::fill(draft.keys, 0);
    std::ranges::fill(draft.values, 0);
    const size_t at = draft.OffsetOf(2) - draft.rotated().BytesOfPiece(16);
    std::memcpy(&std::as_writable_bytes(draft.values)[at], &scale, sizeof scale);
    return slice;
  };
  EXPECT_NO_THROW(CheckSliceContents(with_last_scale(0x78ff), {}));
  for (const uint16_t bad : {0x7900, 0x7fc0, 0x8001})
    EXPECT_THROW(CheckSliceContents(with_last_scale(bad), {}), InvalidArgument);
}

// Rows move as they are sorted, within a push of many sections and within a host's read.
TEST_P(Rotated, EachKeyGetsItsOwnRowBack) {
  constexpr uint32_t kDim = 64;
  pb::TableSpec spec = Spec(kDim, 0);
  std::vector<uint64_t> keys(9000);
  for (size_t i = 0; i < keys.size(); ++i) keys[i] = Mix(i);
  const Floats values = Draw(keys.size() * kDim, 1);
  const TableRows rows{.spec = &spec, .keys = keys, .values = values, .coarsest = GetParam()};
  const Payload push = RoundSlice(SplitIntoSlices({&rows, 1}, 1)[0], 1);
  EXPECT_GT(DecodeSlice(push).size(), 2);
  spec.mutable_optimizer()->Clear();
  Shard shard({}, RunInTurn);
  shard.Declare(spec);
  shard.Apply(Sum({push}), {.share = 1});

  const std::vector<TableKeys> tables = {{.spec = &spec, .keys = keys, .coarsest = GetParam()}};
  JointRead read({&tables, 1});
  read.Plan(1, nullptr, RunInTurn);
  const Payload answer = RoundAnswer(shard.Read(read.queries()[0]), read.queries()[0]);
  EXPECT_EQ(EncodingOf(answer), GetParam());
  read.Assemble({&answer, 1}, nullptr);
  EXPECT_LT(ErrorOf(PickValues(tables, read.ShareOf(tables, 0))[0].As<float>(), values),
            1.5 * UsualError());
}

// Logs hold such bytes, so they must mean the same in every release, and on every processor.
TEST(NarrowValues, DecodeToTheSameBitsEverywhere) {
  const auto digest_of = [](Encoding encoding, uint32_t width) {
    const bool is_dense = encoding == Encoding::kFloat8;
    Draft draft{{.kind = is_dense ? SectionKind::kDense : SectionKind::kAnswer,
                 .encoding = encoding,
                 .shape = is_dense ? 1000 : width,
                 .rows = is_dense ? 1000U : 11U,
                 .width = width}};
    const Payload slice = LayOutSlice({&draft, 1});
    for (uint64_t i = 0; std::byte & byte : std::as_writable_bytes(draft.values))
      byte = static_cast<std::byte>(0x20 + Mix(++i) % 0x50);
    return DigestOf(WidenSlice(slice));
  };
  EXPECT_EQ(digest_of(Encoding::kRotated4, 75), 137571137249785155U);
  EXPECT_EQ(digest_of(Encoding::kRotated2, 90), 9015615579852323205U);
  EXPECT_EQ(digest_of(Encoding::kFloat8, 1), 16559869065834970327U);
}

TEST(NarrowValues, HotRowsDeltasAndPreviewsAreRoundedLessFar) {
  const Payload rows = Push(Draw(6400, 1), 64, Encoding::kRotated2);
  const Payload tower = Push(Draw(6400, 1), 0, Encoding::kFloat8);
  const auto as = [&](Cargo cargo) {
    return std::pair(EncodingOf(RoundSlice(rows, 1, cargo)),
                     EncodingOf(RoundSlice(tower, 1, cargo)));
  };
  EXPECT_EQ(as(Cargo::kPush), std::pair(Encoding::kRotated2, Encoding::kFloat8));
  EXPECT_EQ(as(Cargo::kUrgent), std::pair(Encoding::kInt8, Encoding::kFloat8));
  EXPECT_EQ(as(Cargo::kDelta), std::pair(Encoding::kRotated4, Encoding::kBf16));
  EXPECT_EQ(as(Cargo::kPreview), std::pair(Encoding::kInt8, Encoding::kBf16));
  const Payload sum = Sum({RoundSlice(rows, 1, Cargo::kUrgent), RoundSlice(rows, 1)});
  EXPECT_EQ(EncodingOf(RoundSlice(sum, 1, Cargo::kDelta)), Encoding::kRotated4);
}

TEST(NarrowValues, AnEncodingOfAnotherKindIsRefused) {
  for (const SectionHeader header :
       {SectionHeader{.encoding = Encoding::kFloat8, .shape = 1, .rows = 1, .width = 1},
        {.encoding = Encoding{6}, .shape = 1, .rows = 1, .width = 1},
        {.kind = SectionKind::kRepeats, .encoding = Encoding::kRotated4, .rows = 1, .width = 1},
        {.kind = SectionKind::kDense, .coarsest = Encoding::kRotated2, .shape = 1, .rows = 1},
        {.kind = SectionKind::kDense,
        .encoding = Encoding::kFloat8,
        .shape = 1,
        .rows = 1,
        .width = 2}}) {
    Draft draft{header};
    EXPECT_THROW(DecodeSlice(LayOutSlice({&draft, 1})), InvalidArgument);
  }
}

TEST(TowerInEightBits, AValueMovesByUnderAnEighthOfItselfUnlessItIsTinyInItsGroup) {
  Floats values = Draw(size_t{64} * 200 + 9, 1);
  for (size_t i = 0; i < values.size(); ++i)
    values[i] = std::ldexp(values[i], static_cast<int>(i / 64 - i % 23) - 100);
  const Payload slice = RoundSlice(Push(values, 0, Encoding::kFloat8), 1);
  EXPECT_LT(SizeOf(slice), values.size() * 1.02);
  const Floats rounded = ValuesOf(slice);
  for (size_t i = 0; i < values.size(); ++i) {
    const auto group = std::span(values).subspan(i / 64 * 64);
    const auto [low, high] = std::ranges::minmax(group.first(std::min<size_t>(64, group.size())));
    ASSERT_LT(std::abs(rounded[i] - values[i]),
              std::max(std::abs(values[i]) / 8, std::max(-low, high) / 65536));
  }
  Floats some(100);
  WidenFrom(DecodeSlice(slice)[0], 61, some);
  EXPECT_EQ(some, Floats(&rounded[61], &rounded[161]));
}

TEST(TowerInEightBits, IsRightOnAverageAndKeepsZeros) {
  constexpr int kDraws = 20000;
  const Floats values = {1, -0.77F, 0.001F, -0.00004F, 0.000003F, 0};
  std::vector<double> means(values.size());
  for (int seed = 0; seed < kDraws; ++seed) {
    const Floats rounded = Rounded(values, 0, Encoding::kFloat8, seed);
    for (size_t i = 0; i < values.size(); ++i) means[i] += double{rounded[i]} / kDraws;
  }
  for (size_t i = 0; i < values.size(); ++i)
    EXPECT_NEAR(means[i], values[i], std::max(std::abs(values[i]) / 500.0, 2e-7));
  EXPECT_EQ(means.back(), 0);
}

TEST(TowerInEightBits, StaysFiniteOrIsRefused) {
  EXPECT_THAT(Rounded({Limits::max(), Limits::lowest()}, 0, Encoding::kFloat8),
              testing::ElementsAre(0x1.ep127F, -0x1.ep127F));
  EXPECT_THAT(Rounded({Limits::denorm_min()}, 0, Encoding::kFloat8), testing::ElementsAre(0));
  Draft draft{{.kind = SectionKind::kDense,
               .encoding = Encoding::kFloat8,
               .shape = 1,
               .rows = 1,
               .width = 1}};
  const Payload slice = LayOutSlice({&draft, 1});
  for (const uint32_t exponent : {0, 16, 254, 255}) {
    draft.values[0] = std::bit_cast<float>(exponent);
    EXPECT_THROW(CheckSliceContents(slice, {}), InvalidArgument);
  }
}

}  // namespace
}  // namespace paceline::rounded_slices
