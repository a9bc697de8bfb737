#include <limits>

#include "core/model/size_limits.h"
#include "core/model/slice_builder.h"
#include "core/model/summer.h"
#include "model/sharded_model.h"

namespace paceline {
namespace {

auto Splitting(const pb::TableSpec& spec, const Keys& keys, const Floats& values) {
  return [=] { SplitIntoSlices(std::vector<TableRows>{{&spec, keys, values}}, 3); };
}

TEST(BadInput, APushIsRefusedWithItsTableAndCause) {
  constexpr float kInfinity = std::numeric_limits<float>::infinity();
  const auto ads = SparseSpec("ads", 2);
  const auto tower = DenseSpec("tower", 3);
  EXPECT_THAT(Splitting(ads, {1, 2}, {1, 2, 3}), Refuses("'ads' has dim 2, so 2 keys need 4"));
  EXPECT_THAT(Splitting(tower, {}, {1, 2}), Refuses("'tower' has size 3, but got 2"));
  EXPECT_THAT(Splitting(tower, {1}, {1, 2, 3}), Refuses("'tower' is dense"));
  EXPECT_THAT(Splitting(ads, {5, 9}, {1, 2, 3, NAN}), Refuses("'ads': the value nan for key 9"));
  EXPECT_THAT(Splitting(tower, {}, {1, -kInfinity, 3}), Refuses("-inf at index 1"));
}

TEST(BadInput, SlicesThatDisagreeOnAShapeAreNotSummed) {
  const auto slice = [](const pb::TableSpec& spec, const Keys& keys, const Floats& values) {
    return SplitIntoSlices(std::vector<TableRows>{{&spec, keys, values}}, 1).front();
  };
  const Payload rows = slice(SparseSpec("t", 2), {1}, {1, 2});
  for (const Payload& other :
       {slice(SparseSpec("t", 3), {1}, {1, 2, 3}), slice(DenseSpec("t", 2), {}, {1, 2})}) {
    const std::vector<Payload> slices = {rows, other};
    EXPECT_THAT([&] { Summer({0, 1}, RunInTurn).Add(slices); }, Refuses("different shapes"));
  }
}

TEST(BadInput, ANonFiniteValueIsFoundAtEveryPlace) {
  for (const uint32_t dim : {1, 3, 4, 7, 16, 17, 37, 64}) {
    for (size_t at = 0; at < size_t{2} * dim; ++at) {
      Floats values(size_t{2} * dim, 1e31F);  // The most that they take.
      values[at] = NAN;
      EXPECT_THAT(Splitting(SparseSpec("t", dim), {1, 2}, values), Refuses("not finite"));
      EXPECT_THAT(Splitting(DenseSpec("t", values.size()), {}, values), Refuses("not finite"));
    }
  }
}

TEST(BadInput, AStepOverTheLimitIsRefusedBeforeAnyCopy) {
  const auto wide = SparseSpec("wide", kMaxDim);
  const Keys keys = KeysBelow(5000);
  EXPECT_THAT(Splitting(wide, keys, {}), Refuses("'wide' brings this push to 1310760000 bytes"));
  const TableKeys table = {&wide, keys};
  EXPECT_THAT([&] { ReadPlan({&table, 1}, 2); }, Refuses("over the limit of 1 GiB"));
}

TEST(BadInput, AServerRefusesWhatAFaultyClientSends) {
  const auto spec = Trained(SparseSpec("ads", 2), pb::Optimizer::ADAGRAD);
  const Catalog catalog = {{TableIdOf("ads"), spec}};
  const auto staging = [&](const std::string& name, uint32_t dim, const Floats& row) {
    SliceBuilder builder(1);
    builder.AddRow(TableIdOf(name), dim, 1, row);
    return [&, slice = builder.Finish().front()] {
      CheckSliceContents(slice, {});
      CheckGradientShapes(slice, catalog, {});
    };
  };
  EXPECT_NO_THROW(staging("ads", 2, {1, 2})());
  EXPECT_THAT(staging("other", 2, {1, 2}), Refuses("unknown table"));
  EXPECT_THAT(staging("ads", 3, {1, 2, 3}), Refuses("sparse with dim 2, not sparse with dim 3"));
  EXPECT_THAT(staging("ads", 2, {1, 2, 3, 4}), Refuses("do not fit"));
  EXPECT_THAT(staging("ads", 2, {1, NAN}), Refuses("not finite"));

  const auto slices = SplitIntoSlices(std::vector<TableRows>{{&spec, KeysBelow(9), Floats(18)}}, 2);
  EXPECT_THAT([&] { CheckSliceContents(slices[0], {1, 2}); }, Refuses("do not belong to shard 1"));
}

TEST(BadInput, ASpecIsRefusedWithTheOptionAtFault) {
  const auto checking = [](const std::function<void(pb::TableSpec&)>& spoil) {
    auto spec = Trained(SparseSpec("t", 4), pb::Optimizer::ADAM);
    spoil(spec);
    return [spec] { CheckSpec(spec); };
  };
  EXPECT_THAT(checking([](auto& s) { s.set_name(""); }), Refuses("1 to 255 bytes"));
  EXPECT_THAT(checking([](auto& s) { s.set_name(std::string(256, 'x')); }), Refuses("not 256"));
  EXPECT_THAT(checking([](auto& s) { s.set_name("a\nb"); }), Refuses("control characters"));
  EXPECT_THAT(checking([](auto& s) { s.set_name("\xff"); }), Refuses("UTF-8"));
  EXPECT_THAT(checking([](auto& s) { s.set_dim(0); }), Refuses("at least 1"));
  EXPECT_THAT(checking([](auto& s) { s.set_dim(kMaxDim + 1); }), Refuses("dim 65537 is over"));
  EXPECT_THAT(checking([](auto& s) { s = DenseSpec("t", 1ULL << 40); }), Refuses("over the limit"));
  EXPECT_THAT(checking([](auto& s) { s.set_expire_after(-1); }), Refuses("expire_after"));
  EXPECT_THAT(checking([](auto& s) { s.mutable_optimizer()->set_lr(NAN); }), Refuses("lr must"));
  EXPECT_THAT(checking([](auto& s) { s.mutable_optimizer()->set_beta2(1); }), Refuses("beta2"));
  EXPECT_THAT(checking([](auto& s) { s.mutable_init()->set_scale(-1); }), Refuses("negative std"));
  EXPECT_THAT(checking([](auto& s) {
                s.clear_optimizer();
                s.set_reduce_mean(true);
              }),
              Refuses("needs an optimizer"));
}

TEST(Describe, ShowsTheShapeAndEveryOptionThatIsSet) {
  auto spec = SparseSpec("t", 16);
  EXPECT_EQ(Describe(spec), "sparse, dim 16, Add(), Constant(0)");
  spec.mutable_optimizer()->set_kind(pb::Optimizer::SGD);
  spec.mutable_optimizer()->set_lr(0.05);
  spec.mutable_optimizer()->set_clip(2);
  spec.mutable_init()->set_kind(pb::Initializer::NORMAL);
  spec.mutable_init()->set_scale(0.01);
  spec.set_expire_after(9);
  EXPECT_EQ(Describe(spec),
            "sparse, dim 16, SGD(lr=0.05, clip=2, age_aware=False), Normal(0.01), expire_after=9");
}

// Changes a few words, mostly in the headers, and now and then the length or the parts.
Payload Damaged(const Payload& original, std::mt19937_64& random) {
  std::string bytes(original.front().text());
  for (uint64_t edits = 1 + random() % 3; edits > 0; --edits) {
    const std::array<uint64_t, 5> words = {random() % 5, random() % 50, ~(random() % 3),
                                           1ULL << random() % 32, random()};
    const size_t range = random() % 4 == 0 ? bytes.size() : std::min<size_t>(bytes.size(), 72);
    std::memcpy(&bytes[random() % (range / 4) * 4], &words.at(random() % words.size()), 4);
  }
  if (random() % 8 == 0) bytes.resize(random() % (bytes.size() + 16));
  if (random() % 8 != 0) return {Bytes::CopyOf(bytes)};
  const size_t cut = random() % (bytes.size() + 1);
  return {Bytes::CopyOf(bytes.substr(0, cut)), Bytes::CopyOf(bytes.substr(cut))};
}

TEST(BadInput, DamagedBytesAreRefusedOrHarmless) {
  const auto sparse = Trained(SparseSpec("s", 3), pb::Optimizer::ADAM);
  const auto dense = Trained(DenseSpec("d", 9), pb::Optimizer::ADAGRAD);
  const Catalog catalog = {{TableIdOf("s"), sparse}, {TableIdOf("d"), dense}};
  const Keys keys = {1, 2, 3};
  const Floats values(9, 1);
  Shard shard({}, RunInTurn);
  for (const auto& [id, spec] : catalog) shard.Declare(spec);
  Summer summer({}, RunInTurn);
  const Payload slice =
      SplitIntoSlices(std::vector<TableRows>{{&sparse, keys, values}, {&dense, {}, values}}, 1)[0];
  const ReadPlan plan(std::vector<TableKeys>{{&sparse, keys}, {&dense, {}}}, 1);
  const Payload answer = shard.Read(plan.queries()[0]);

  std::mt19937_64 random(1);
  const auto count_accepted = [&](const Payload& original, const auto& check, const auto& use) {
    int accepted = 0;
    for (int i = 0; i < 20'000; ++i) {
      const Payload damaged = Damaged(original, random);
      try {
        check(damaged);
      } catch (const Error&) {
        continue;
      }
      use(damaged);  // Whatever passed the checks must not throw here: that would stop a server.
      ++accepted;
    }
    EXPECT_GT(accepted, 100);
    EXPECT_LT(accepted, 10'000);
  };
  const auto checker = [&](auto check_shapes) {
    return [&, check_shapes](const Payload& p) {
      CheckSliceContents(p, {});
      check_shapes(p, catalog, {});
    };
  };
  count_accepted(slice, checker(CheckGradientShapes), [&](const Payload& p) {
    summer.Add(std::vector{slice, p});
    shard.Apply(summer.Finish(), {.share = 1});
  });
  count_accepted(slice, checker(CheckUploadShapes), [&](const Payload& p) { shard.Assign(p); });
  const auto nothing = [](const Payload&) {};
  count_accepted(
      plan.queries()[0], [&](const Payload& p) { shard.Read(p); }, nothing);
  count_accepted(
      answer,
      [&](const Payload& p) {
        plan.Assemble({&p, 1});
      },
      nothing);
}

}  // namespace
}  // namespace paceline
