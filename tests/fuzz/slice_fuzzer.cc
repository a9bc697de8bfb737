// A damaged push, in any encoding and with packed keys, must be refused or give finite sums.
#include <algorithm>

#include "core/base/check.h"
#include "core/model/rounding.h"
#include "core/model/slice.h"
#include "core/model/summer.h"
#include "core/protocol/wire/packed_keys.h"
#include "fuzz/damage.h"

namespace paceline {
namespace {

Message GoodPush(FuzzedDataProvider& input) {
  pb::TableSpec spec;
  spec.set_name("table");
  spec.set_dim(input.ConsumeIntegralInRange<uint32_t>(0, 130));
  const auto rows = input.ConsumeIntegralInRange<uint32_t>(1, 100);
  if (spec.dim() == 0) spec.set_size(rows);
  std::vector<uint64_t> keys(spec.dim() > 0 ? rows : 0);
  const int shift = input.ConsumeIntegralInRange(0, 63);
  for (size_t i = 0; i < keys.size(); ++i) keys[i] = Mix(i) >> shift;
  const std::vector<float> values(size_t{rows} * std::max(spec.dim(), 1U), 1);
  const auto coarsest = static_cast<Encoding>(
      input.ConsumeIntegralInRange<uint8_t>(0, static_cast<uint8_t>(Encoding::kFloat8)));
  const TableRows table{.spec = &spec, .keys = keys, .values = values, .coarsest = coarsest};
  Message message{.payload = RoundSlice(SplitIntoSlices({&table, 1}, 1)[0], /*seed=*/1)};
  PackKeys(message);
  return message;
}

// As a primary does.
void Take(Message message) {
  UnpackKeys(message);
  CheckSliceContents(message.payload, {});
  for (const Section& section : DecodeSlice(message.payload)) {
    const bool is_dense = section.kind == SectionKind::kDense;
    if (!is_dense && section.kind != SectionKind::kSparse) return;
    if (section.width != (is_dense ? 1 : section.shape) || section.plane != 0) return;
  }
  Summer summer({}, RunInTurn);
  summer.Add({&message.payload, 1});
  const Payload delta = WidenSlice(RoundSlice(summer.Finish(), /*seed=*/2, Cargo::kDelta));
  for (const Payload& wide : {delta, WidenSlice(message.payload)})
    PACELINE_CHECK(std::ranges::all_of(DecodeSlice(wide), AllFinite));
}

}  // namespace
}  // namespace paceline

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  FuzzedDataProvider input(data, size);
  paceline::Message message = paceline::GoodPush(input);
  std::vector<std::string> parts;
  for (const paceline::Bytes& part : message.payload) parts.emplace_back(part.text());
  paceline::Damage(input, parts);
  std::ranges::transform(parts, message.payload.begin(), paceline::Bytes::CopyOf);
  try {
    paceline::Take(std::move(message));
  } catch (const paceline::InvalidArgument&) {
    // A refusal is a right answer.
  }
  return 0;
}
