// What a table says has changed, laid over an older version, must give the newer one.
#include <map>

#include "core/model/erasure.h"
#include "core/model/image.h"
#include "core/model/row_checksum.h"
#include "core/model/row_history.h"
#include "model/sharded_model.h"

namespace paceline {
namespace {

using Weights = std::map<uint64_t, Floats>;

constexpr uint64_t kKeyRange = 60'000;
constexpr uint64_t kOrigin = 7;
constexpr uint64_t kExpiry = 40;

pb::TableSpec SpecOfKind(const std::string& kind) {
  pb::TableSpec spec = Trained(SparseSpec("t", 4), pb::Optimizer::ADAGRAD);
  if (kind == "expiring") spec.set_expire_after(kExpiry);
  if (kind == "bounded") spec.set_max_rows(40'000);
  if (kind == "packed") spec.set_store_bf16(true);
  return spec;
}

pb::ListQuery QueryFor(const pb::TableSpec& spec, uint64_t since = 0) {
  pb::ListQuery query;
  query.add_tables()->set_id(TableIdOf(spec.name()));
  query.set_since(since);
  query.set_origin(kOrigin);
  return query;
}

Weights WeightsOf(const Shard& shard, const pb::TableSpec& spec, uint64_t version) {
  pb::ListQuery query = QueryFor(spec);
  query.set_keys_only(true);
  Keys keys;
  for (bool more = true; more;) {
    const ListedRows listed = shard.List(query, version);
    for (const Section& section : DecodeSlice(listed.slice))
      keys.insert(keys.end(), section.keys.begin(), section.keys.end());
    more = listed.page.has_next();
    *query.mutable_from() = listed.page.next();
  }
  const TableKeys table = {&spec, keys};
  const ReadPlan plan({&table, 1}, 1);
  const std::vector<Payload> answers = {shard.Read(plan.queries()[0], version)};
  const Bytes values = plan.Assemble(answers).front();
  Weights weights;
  for (size_t i = 0; i < keys.size(); ++i) {
    const auto row = values.As<float>().subspan(i * spec.dim(), spec.dim());
    weights.try_emplace(keys[i], row.begin(), row.end());
  }
  return weights;
}

uint64_t ChecksumOf(const Weights& weights) {
  uint64_t sum = 0;
  for (const auto& [key, row] : weights) sum += ChecksumOfRow(TableIdOf("t"), key, row);
  return sum;
}

class Changes : public testing::TestWithParam<std::string> {
 protected:
  Changes() {
    for (int i = 0; i < 30; ++i) Round(6000);
  }

  Shard& shard(size_t replica = 0) { return replicas_[replica].shards().front(); }

  void Round(size_t rows) {
    const Keys keys = RandomKeys(rows, kKeyRange, random_);
    const Floats values = RandomFloats(rows * spec_.dim(), random_);
    const Keys erased = RandomKeys(10, kKeyRange, random_);
    const Keys assigned = RandomKeys(1, kKeyRange, random_);
    ++version_;
    for (ShardedModel& replica : replicas_) {
      replica.Push({{&spec_, keys, values}});
      replica.Commit({.share = 1, .clock = static_cast<int64_t>(version_)});
      replica.Upload(SplitErasure(spec_, erased, 1));
      const TableRows row = {&spec_, assigned, std::span(values).first(spec_.dim())};
      replica.Upload(SplitIntoSlices({&row, 1}, 1));
      replica.Trim();
    }
  }

  Weights Present() {
    shard().Pin(version_);
    return WeightsOf(shard(), spec_, version_);
  }

  // Returns how many rows came, or none if the table came whole.
  std::optional<size_t> LayOver(Weights& weights, const ShardImage& image,
                                const pb::ListQuery& query) const {
    const ShardImage changes = image.changes(query);
    Weights written;
    std::optional<uint64_t> unchanged;
    for (size_t i = 0; i < changes.pieces; ++i) {
      const Payload piece = changes.piece(i);
      if (!IsListedRows(piece)) continue;
      const ListedRows listed = DecodeListedRows(piece);
      unchanged = unchanged.value_or(0) + listed.page.unchanged().checksum();
      for (const Section& section : DecodeSlice(listed.slice)) {
        for (size_t row = 0; row < section.rows; ++row) {
          weights.erase(section.keys[row]);
          if (section.width == 0) continue;
          written.try_emplace(section.keys[row], section.Row(row).begin(), section.Row(row).end());
        }
      }
    }
    if (!unchanged) return std::nullopt;
    EXPECT_EQ(*unchanged, ChecksumOf(weights));
    weights.insert(written.begin(), written.end());
    return written.size();
  }

  pb::TableSpec spec_ = SpecOfKind(GetParam());
  std::mt19937_64 random_{1};
  std::array<ShardedModel, 2> replicas_ = {ShardedModel(1, {spec_}), ShardedModel(1, {spec_})};
  uint64_t version_ = 0;
};

TEST_P(Changes, OfAnImageLeadFromAnyMarkedVersionToItsOwn) {
  while (version_ < kExpiry + 5) Round(300);
  std::map<uint64_t, Weights> earlier;
  for (int turn = 0; turn < 3; ++turn) {
    Round(300);
    shard().Mark(version_, kOrigin, {});
    earlier[version_] = Present();
  }
  Round(300);
  const Weights present = Present();
  const ShardImage image = shard().Freeze();
  for (int i = 0; i < 3; ++i) Round(3000);
  for (auto& [since, weights] : earlier) {
    EXPECT_THAT(LayOver(weights, image, QueryFor(spec_, since)),
                testing::Optional(testing::Le(301 * (version_ - 3 - since))));
    EXPECT_TRUE(weights == present);
  }
  pb::ListQuery foreign = QueryFor(spec_, earlier.begin()->first);
  foreign.set_origin(kOrigin + 1);
  Weights none;
  EXPECT_FALSE(LayOver(none, image, foreign));
  EXPECT_FALSE(LayOver(none, image, QueryFor(spec_, version_ - 3)));
}

TEST_P(Changes, AreForgottenOnceTheTableIsAlteredOrTooManyRowsHaveGone) {
  Weights none;
  shard().Mark(version_, kOrigin, {});
  spec_.mutable_clamp()->set_low(-0.1);
  spec_.mutable_clamp()->set_high(0.1);
  replicas_[0].Alter(spec_);
  EXPECT_FALSE(LayOver(none, shard().Freeze(), QueryFor(spec_, version_)));

  const uint64_t first = version_;
  shard().Mark(first, kOrigin, {});
  const Keys keys = KeysBelow(kKeyRange);
  std::map<uint64_t, Weights> earlier;
  for (size_t done = 0; done < 18'000; done += 1000) {
    shard().Mark(++version_, kOrigin, {});
    earlier = {{version_, done == 17'000 ? Present() : Weights()}};
    replicas_[0].Upload(SplitErasure(spec_, std::span(keys).subspan(done, 1000), 1));
  }
  EXPECT_FALSE(LayOver(none, shard().Freeze(), QueryFor(spec_, first)));
  auto& [since, weights] = *earlier.begin();
  EXPECT_EQ(LayOver(weights, shard().Freeze(), QueryFor(spec_, since)), 0);
  ++version_;
  EXPECT_TRUE(weights == Present());
}

// The replicas give their pins up at different moments, and each page comes from either.
TEST_P(Changes, PutRightACopyWhoseVersionsWereGivenUpWhileItWasFetched) {
  pb::TableSpec bare = SparseSpec("t", spec_.dim());
  bare.set_expire_after(ExpiryOf(spec_));
  bare.set_store_bf16(spec_.store_bf16());
  Shard copy({0, 1}, RunInTurn, /*salt=*/1);
  std::vector<uint64_t> followed = {0};
  int exact_after_mixed = 0;
  bool was_mixed = false;
  for (int fetch = 0; fetch < 14; ++fetch) {
    Round(3000);
    followed = {followed.back(), version_};
    const uint64_t version = version_;
    for (const size_t replica : {0, 1}) {
      shard(replica).UnpinAllBut(followed);
      shard(replica).Pin(version);
      shard(replica).Mark(version, 0, followed);
    }
    const Weights expected = Present();
    pb::ListQuery query = QueryFor(spec_, followed.front());
    bool is_mixed = false;
    int64_t clock = 0;
    for (bool more = true; more;) {
      Round(1000);
      Shard& source = shard(random_() % 2);
      if (fetch % 2 == 0) source.LimitPins(0);
      if (fetch % 4 == 1) source.LimitPins(source.bytes() + source.pinned_bytes() - 1);
      source.LimitPins(SIZE_MAX);
      is_mixed = is_mixed || !source.IsPinned(version);
      const ListedRows listed = source.List(query, version);
      if (listed.page.begun_size() > 0) {
        ASSERT_EQ(fetch, 0);
        copy.Declare(bare);
      }
      copy.Assign(listed.slice);
      clock = listed.page.clock();
      more = listed.page.has_next();
      *query.mutable_from() = listed.page.next();
    }
    exact_after_mixed += std::exchange(was_mixed, is_mixed) && !is_mixed ? 1 : 0;
    if (is_mixed) continue;
    copy.Apply({}, {.clock = clock});
    copy.Pin(version);
    EXPECT_TRUE(WeightsOf(copy, bare, version) == expected) << fetch;
    copy.UnpinAllBut({});
  }
  EXPECT_GE(exact_after_mixed, 3);
}

TEST_P(Changes, AreRefusedForAVersionThatIsGivenUpIfItsTableIsNoLongerTheSame) {
  shard().Pin(version_);
  shard().LimitPins(0);
  EXPECT_EQ(shard().List(QueryFor(spec_), version_).page.begun_size(), 1);
  spec_.set_expire_after(7);
  replicas_[0].Alter(spec_);
  EXPECT_THROW(shard().List(QueryFor(spec_), version_), SnapshotLost);
}

INSTANTIATE_TEST_SUITE_P(, Changes, testing::Values("plain", "expiring", "bounded", "packed"),
                         [](const auto& info) { return info.param; });

TEST(RowHistory, KeepsEveryRemovalSinceItsOldestMark) {
  constexpr uint64_t kVersions = 20;
  constexpr uint64_t kRemovals = 1000;
  RowMap rows(1);
  RowHistory history(rows);
  for (uint64_t version = 0; version < kVersions; ++version) {
    history.Add(version, kOrigin, {});
    for (uint64_t i = 0; i < kRemovals; ++i) history.NoteRemoval(version * kRemovals + i);
  }
  const uint64_t oldest = history.marks().at(0).version;
  EXPECT_GT(oldest, 0);
  EXPECT_EQ(history.removed().size(), (kVersions - oldest) * kRemovals);
}

// Row N is written, and row 1000 + N removed, just after version N.
TEST(RowHistory, KeepsItsMarksApartLongAfterItsChaptersHaveRunOut) {
  RowMap rows(1);
  RowHistory history(rows);
  const std::array<uint64_t, 1> followed = {5};
  for (uint64_t version = 1; version < 900; ++version) {
    history.Add(version, kOrigin, followed);
    Slot slot = kNoSlot;
    rows.AddMissing({&version, 1}, &slot);
    rows.Unshare({&slot, 1}, RunInTurn);
    history.NoteRemoval(1000 + version);
  }
  EXPECT_EQ(history.MarkFor(4), nullptr);
  EXPECT_EQ(history.MarkFor(500)->version, 5);
  for (const uint64_t since : {5, 750, 898}) {
    const RowHistory::Mark& mark = *history.MarkFor(since);
    ASSERT_EQ(mark.version, since);
    for (const RowMap* map : {static_cast<const RowMap*>(&rows), &history.removed()}) {
      const Keys keys = map->KeysBetween(0, RowMap::kPositions, kNoSlot, mark.chapter);
      EXPECT_EQ(keys.size(), 900 - since);
      EXPECT_EQ(std::ranges::min(keys) % 1000, since);
    }
  }
}

}  // namespace
}  // namespace paceline
