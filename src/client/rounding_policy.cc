#include "client/rounding_policy.h"

#include <fmt/format.h>

#include <algorithm>

#include "core/model/constraint.h"
#include "core/model/optimizer.h"

namespace paceline {
namespace {

// A row's scale takes two bytes, so narrower rows gain nothing by 8 bits.
constexpr uint32_t kNarrowestInt8Row = 3;
// Biases, gains and lone numbers cost few bytes, and a model may need all of their digits.
constexpr uint64_t kFewestFloatsWorthRounding = 4096;
// 2 bits take another 40% off a cold row of width 64, so ask for them if links still limit a job.
// kAuto never does: they cost up to 0.6% of the loss. See journal/narrow-rows.md.
constexpr uint32_t kNarrowestRowIn2Bits = 64;

enum class Way : uint8_t { kPush, kRead };

// Padding can take all that a rotation saves.
bool GainsByRotation(uint32_t dim) { return RotatedRows{dim, 4}.row_bytes() * 5 <= (dim + 2) * 4; }

Encoding ForRows(const pb::TableSpec& spec, Bits bits) {
  if (bits == Bits::k16 || spec.dim() < kNarrowestInt8Row) return Encoding::kBf16;
  if (bits == Bits::k8 || !Learns(spec.optimizer()) || !GainsByRotation(spec.dim()))
    return Encoding::kInt8;
  return bits == Bits::k2 && spec.dim() >= kNarrowestRowIn2Bits ? Encoding::kRotated2
                                                                : Encoding::kRotated4;
}

Encoding ForTower(const pb::TableSpec& spec, Bits bits, Way way) {
  const bool in_8_bits = bits < Bits::k8 && way == Way::kPush && Learns(spec.optimizer());
  return in_8_bits ? Encoding::kFloat8 : Encoding::kBf16;
}

// What kAuto stands for in a push that may be rounded. An optimizer may enlarge each value by its
// own scale, so each keeps its own exponent. Reads stay exact, since nothing tells which digits of
// a weight a model needs. See journal/exact-reads.md.
Bits Automatic(const pb::TableSpec& spec) {
  const bool is_small = spec.dim() == 0 && spec.size() < kFewestFloatsWorthRounding;
  return Learns(spec.optimizer()) && !is_small ? Bits::k16 : Bits::k32;
}

Bits OfReads(Bits asked) { return asked == Bits::kAuto ? Bits::k32 : asked; }

Encoding Coarsest(const pb::TableSpec& spec, Bits bits, Way way) {
  if (bits == Bits::k32) return spec.bf16() ? Encoding::kBf16 : Encoding::kFloat32;
  return spec.dim() > 0 ? ForRows(spec, bits) : ForTower(spec, bits, way);
}

}  // namespace

Bits ParseBits(std::string_view text) {
  for (const Bits bits : {Bits::kAuto, Bits::k2, Bits::k4, Bits::k8, Bits::k16, Bits::k32}) {
    if (text == FormatBits(bits)) return bits;
  }
  throw InvalidArgument(fmt::format("bits must be 2, 4, 8, 16, 32 or auto, not '{}'", text));
}

std::string FormatBits(Bits bits) {
  return bits == Bits::kAuto ? "auto" : std::to_string(static_cast<int>(bits));
}

// A worker goes on through a rollback by itself, so the bits that it has asked for outlast one.
RoundingPolicy::Choice& RoundingPolicy::ChoiceFor(const Session& session,
                                                  const std::string& table) {
  Choice& choice = choices_[table];
  const Version declared_at = session.DeclaredAt(TableIdOf(table));
  if (declared_at == choice.declared_at || declared_at == 0) return choice;
  if (choice.declared_at != 0 && declared_at > session.view().rolled_back_at())
    choice.bits = Bits::k32;
  choice.declared_at = declared_at;
  return choice;
}

bool RoundingPolicy::Set(const std::string& table, Bits bits) {
  ParseBits(FormatBits(bits));  // The C API can give any number.
  return driver_.With([&](const Session& session) {
    return OfReads(bits) > OfReads(std::exchange(ChoiceFor(session, table).bits, bits));
  });
}

std::vector<TableId> RoundingPolicy::MarkPush(std::span<TableRows> tables, const OpenStep& step) {
  return driver_.With([&](const Session& session) {
    // Lockstep and a lone worker promise the result of one process, and loopback has bytes to
    // spare.
    const bool rounds =
        driver_.has_links() && step.bound != kLockstep && session.view().live_workers() > 1;
    std::vector<TableId> read_exactly;
    for (TableRows& table : tables) {
      const pb::TableSpec& spec = *table.spec;
      const Bits asked = ChoiceFor(session, spec.name()).bits;
      const Bits bits = asked == Bits::kAuto && rounds ? Automatic(spec) : OfReads(asked);
      table.coarsest = Coarsest(spec, bits, Way::kPush);
      if (table.coarsest != Encoding::kFloat32 &&
          Coarsest(spec, OfReads(asked), Way::kRead) == Encoding::kFloat32)
        read_exactly.push_back(TableIdOf(spec.name()));
    }
    return read_exactly;
  });
}

void RoundingPolicy::MarkRead(std::span<TableKeys> tables) {
  driver_.With([&](const Session& session) {
    for (TableKeys& table : tables) {
      const Bits asked = ChoiceFor(session, table.spec->name()).bits;
      table.coarsest = Coarsest(*table.spec, OfReads(asked), Way::kRead);
    }
  });
}

void KeepWithinConstraints(std::span<const TableKeys> tables, Read::State& read) {
  for (const TableKeys& table : tables) {
    const pb::TableSpec& spec = *table.spec;
    if (table.coarsest == Encoding::kFloat32 || !IsConstrained(spec)) continue;
    const TableId id = TableIdOf(spec.name());
    Bytes& values = read.values.at(id);
    if (values.empty()) continue;
    const Buffer own(values.size());  // Neighbours, or later reads, may share the values.
    const std::span<float> weights = own.As<float>();
    std::ranges::copy(values.As<float>(), weights.begin());
    const size_t row = spec.max_norm() == 0 ? weights.size()
                       : spec.dim() > 0     ? spec.dim()
                                            : spec.size() / spec.shape(0);
    const Constraint constraint(spec);
    for (size_t at = 0; at < weights.size(); at += row) constraint.Apply(weights.subspan(at, row));
    values = own.Share();
    read.shared.erase(id);
  }
}

}  // namespace paceline
