#include "core/protocol/wire/packed_preview.h"

#include <gtest/gtest.h>

#include <numeric>

#include "core/base/hash.h"
#include "core/model/differences.h"
#include "core/model/rounding.h"
#include "core/model/slice_format.h"

namespace paceline {
namespace {

// Towers of these sizes with rows between them, after so many clocks of small moves.
Payload SliceAt(uint64_t clock, const std::vector<uint32_t>& towers, float move = 1e-3F) {
  constexpr uint32_t kRows = 100;
  Drafts drafts;
  for (const uint32_t size : towers) {
    AppendDrafts(
        {.table = size, .kind = SectionKind::kDense, .shape = size, .rows = size, .width = 1},
        drafts);
    AppendDrafts({.table = size + 1, .shape = 3, .rows = kRows, .width = 3}, drafts);
  }
  for (Draft& draft : drafts) draft.coarsest = Encoding::kBf16;
  const Payload slice = LayOutSlice(drafts);
  const auto noise = [](uint64_t seed) {
    return static_cast<float>(UnitInterval(Mix(seed)) - 0.5);
  };
  for (const Draft& draft : drafts) {
    std::iota(draft.keys.begin(), draft.keys.end(), clock);
    for (size_t i = 0; i < draft.values.size(); ++i)
      draft.values[i] = noise(i) / 10 + move * noise(Mix(clock) + i);
  }
  return RoundSlice(slice, /*seed=*/0);
}

std::vector<std::string> ContentsOf(const Payload& slice) {
  std::vector<std::string> contents;
  for (const Section& section : DecodeSlice(slice)) {
    for (const uint64_t key : section.keys) contents.push_back(std::to_string(key));
    contents.emplace_back(section.ShareValues().text());
  }
  return contents;
}

struct Packed {
  Packed(uint64_t name, Payload slice) : reply{.payload = std::move(slice)} {
    reply.envelope.mutable_preview()->mutable_reply()->set_name(name);
    base = PackPreview(reply);
  }
  std::optional<Message> After(const Packed& earlier) const {
    return PreviewAfter(earlier.base, reply, base);
  }

  Message reply;
  PreviewBase base;
};

TEST(PackedPreview, ARelayThatFollowsGetsEveryBitInHalfTheBytes) {
  const std::vector<uint32_t> towers = {1, 2, 5, 1001, 20'002, 300'001};
  Packed last(1, SliceAt(1, towers));
  PreviewBase held;
  ASSERT_TRUE(UnpackPreview(last.reply, held));
  for (uint64_t clock = 2; clock < 5; ++clock) {
    const Payload slice = SliceAt(clock, towers);
    const Packed next(clock, slice);
    Message sent = next.After(last).value();
    EXPECT_LT(SizeOf(sent.payload), SizeOf(slice) * 55 / 100);
    ASSERT_TRUE(UnpackPreview(sent, held));
    EXPECT_TRUE(ContentsOf(sent.payload) == ContentsOf(slice));
    last = next;
  }
}

TEST(PackedPreview, IsNotAddedToAnotherBase) {
  const Packed first(1, SliceAt(1, {1000}));
  Packed second(2, SliceAt(2, {1000}));
  Message sent = Packed(3, SliceAt(3, {1000})).After(first).value();
  EXPECT_FALSE(UnpackPreview(sent, second.base));
  EXPECT_EQ(second.base.name, 2);
}

TEST(PackedPreview, GoesWholeIfTheTowersAreOthersOrHaveMovedFar) {
  const Packed first(1, SliceAt(1, {1000}));
  EXPECT_FALSE(Packed(2, SliceAt(2, {2000})).After(first));
  EXPECT_FALSE(Packed(2, SliceAt(2, {1000, 2000})).After(first));
  EXPECT_FALSE(Packed(2, {}).After(first));
  EXPECT_FALSE(Packed(2, SliceAt(2, {1000}, /*move=*/1)).After(first));
}

TEST(Differences, KeepEveryMoveAndRefuseAnotherLength) {
  constexpr size_t kMoves = 1 << 16;
  const Buffer base(8 * kMoves * sizeof(uint16_t));
  const Buffer run(base.size());
  for (size_t i = 0; i < 8 * kMoves; ++i) {
    base.As<uint16_t>()[i] = Mix(i);
    run.As<uint16_t>()[i] = Mix(i) + (i < kMoves ? i : 0);
  }
  const Bytes differences = DifferencesFrom(base.Share(), run.Share()).value();
  EXPECT_TRUE(AddDifferences(base.Share(), differences).text() == run.Share().text());
  for (const size_t size : {size_t{0}, differences.size() - 1, differences.size() + 2}) {
    std::string other(differences.text());
    other.resize(size);
    EXPECT_THROW(AddDifferences(base.Share(), Bytes::CopyOf(other)), InvalidArgument);
  }
}

}  // namespace
}  // namespace paceline
