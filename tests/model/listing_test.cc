// Listings are checked against plain reads of the pinned versions.
#include <map>

#include "model/sharded_model.h"

namespace paceline {
namespace {

using Listed = std::map<uint64_t, Floats>;

// Each page comes from the next of the replicas.
Listed ListAll(std::span<ShardedModel> replicas, const pb::TableSpec& spec, uint64_t version,
               uint64_t since = 0) {
  pb::ListQuery query;
  query.add_tables()->set_id(TableIdOf(spec.name()));
  query.set_since(since);
  Listed rows;
  for (size_t turn = 0;; ++turn) {
    const ListedRows listed = DecodeListedRows(
        EncodeListedRows(replicas[turn % replicas.size()].shard(0).List(query, version)));
    EXPECT_EQ(listed.page.begun_size(), turn == 0 && since == 0 ? 1 : 0);
    EXPECT_LT(SizeOf(listed.slice), 2 * kListPageBytes);
    for (const Section& section : DecodeSlice(listed.slice)) {
      for (size_t i = 0; i < section.rows; ++i) {
        const std::span<const float> weights = section.Row(i).first(spec.dim());
        EXPECT_TRUE(rows.try_emplace(section.keys[i], weights.begin(), weights.end()).second);
      }
    }
    if (!listed.page.has_next()) return rows;
    *query.mutable_from() = listed.page.next();
  }
}

TEST(Listing, GivesAVersionOrJustItsChangesFromAnyMixOfReplicas) {
  auto spec = Trained(SparseSpec("t", 24), pb::Optimizer::ADAGRAD);
  spec.set_expire_after(2);
  std::mt19937_64 random(1);
  std::array replicas = {ShardedModel(1, {spec}), ShardedModel(1, {spec})};
  std::vector<Keys> pushed;
  for (int64_t clock = 1; clock <= 7; ++clock) {
    const Keys& keys = pushed.emplace_back(RandomKeys(80'000, 400'000, random));
    const Floats values = RandomFloats(keys.size() * spec.dim(), random);
    for (ShardedModel& replica : replicas) {
      replica.Push({{&spec, keys, values}});
      replica.Commit({.share = 1, .clock = clock});
      if (clock == 4 && &replica == &replicas[1]) replica.Load(replica.Freeze());
      if (clock == 4 || clock == 5) replica.shards().front().Pin(clock);
    }
  }
  const auto rows_pushed_at = [&](std::initializer_list<size_t> clocks) {
    Keys keys;
    for (const size_t at : clocks) std::ranges::copy(pushed[at - 1], std::back_inserter(keys));
    const Floats values = replicas[0].Read(spec, keys, 5);
    Listed rows;
    for (size_t i = 0; i < keys.size(); ++i) {
      const auto row = std::span(values).subspan(i * spec.dim(), spec.dim());
      rows.try_emplace(keys[i], row.begin(), row.end());
    }
    return rows;
  };
  EXPECT_TRUE(ListAll(replicas, spec, 5) == rows_pushed_at({3, 4, 5}));
  EXPECT_TRUE(ListAll(replicas, spec, 5, /*since=*/4) == rows_pushed_at({5}));
}

TEST(Listing, RefusesAnUnknownTableAndSurvivesAnyCursor) {
  const auto spec = SparseSpec("t", 1);
  ShardedModel model(1, {spec, DenseSpec("d", 5)});
  model.shards().front().Pin(1);
  pb::ListQuery query;
  query.add_tables()->set_id(TableIdOf("t"));
  query.add_tables()->set_id(TableIdOf("d"));
  for (const uint32_t table : {0U, 1U, UINT32_MAX}) {
    query.mutable_from()->set_table(table);
    query.mutable_from()->set_position(UINT32_MAX);
    EXPECT_FALSE(model.shard(0).List(query, 1).page.has_next());
  }
  query.clear_from();
  query.add_tables()->set_id(1);
  EXPECT_THAT([&] { model.shard(0).List(query, 1); }, Refuses("unknown table"));
}

}  // namespace
}  // namespace paceline
