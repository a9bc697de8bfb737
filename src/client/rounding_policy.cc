#include "client/rounding_policy.h"

#include <fmt/format.h>

#include <algorithm>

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

using Way = RoundingPolicy::Way;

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

// What kAuto stands for in this table, in a step that may be rounded.
Bits Automatic(const pb::TableSpec& spec, Way way, bool has_previews) {
  if (!Learns(spec.optimizer())) return Bits::k32;
  if (spec.dim() == 0) return spec.size() >= kFewestFloatsWorthRounding ? Bits::k4 : Bits::k32;
  // Only previews carry the hot rows apart, in 8 bits. Pushes in 4 bits halve a cold row's bytes,
  // so ask for them if links limit a job. They have not passed the gate of loss, since an optimizer
  // may enlarge their error. See journal/narrow-rows.md.
  return has_previews && way == Way::kRead ? Bits::k4 : Bits::k8;
}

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
  choice.is_trained = false;
  return choice;
}

void RoundingPolicy::Set(const std::string& table, Bits bits) {
  ParseBits(FormatBits(bits));  // The C API can give any number.
  driver_.With([&](const Session& session) {
    Choice& choice = ChoiceFor(session, table);
    if (std::exchange(choice.bits, bits) != bits) choice.is_trained = false;
  });
}

// Lockstep and a lone worker promise the result of one process, and loopback has bytes to spare.
Encoding RoundingPolicy::Mark(const pb::TableSpec& spec, Bits bits, Way way, Session& session,
                              const OpenStep& step) const {
  if (bits != Bits::kAuto) return Coarsest(spec, bits, way);
  const bool rounds =
      driver_.has_links() && step.bound != kLockstep && session.view().live_workers() > 1;
  return Coarsest(
      spec, rounds ? Automatic(spec, way, session.membership().WantsHints()) : Bits::k32, way);
}

void RoundingPolicy::MarkPush(std::span<TableRows> tables, const OpenStep& step) {
  driver_.With([&](Session& session) {
    for (TableRows& table : tables) {
      const Bits asked = ChoiceFor(session, table.spec->name()).bits;
      table.coarsest = Mark(*table.spec, asked, Way::kPush, session, step);
    }
  });
}

void RoundingPolicy::NotePush(std::span<const TableRows> tables, const OpenStep& step) {
  driver_.With([&](const Session& session) {
    for (const TableRows& table : tables) {
      const std::string& name = table.spec->name();
      if (table.lr > 0 && !table.values.empty() &&
          !session.DroppedAfter(TableIdOf(name), step.version))
        ChoiceFor(session, name).is_trained = true;
    }
  });
}

bool RoundingPolicy::MarkRead(std::span<TableKeys> tables, const OpenStep& step) {
  return driver_.With([&](Session& session) {
    bool is_finer = false;
    for (TableKeys& table : tables) {
      Choice& choice = ChoiceFor(session, table.spec->name());
      // A table that is not trained may hold data, such as ids, which must keep every digit.
      const Bits asked = choice.bits == Bits::kAuto && !choice.is_trained ? Bits::k32 : choice.bits;
      table.coarsest = Mark(*table.spec, asked, Way::kRead, session, step);
      // A step has yet to ask for its preview when it reads, so only the rows that it fetches early
      // go in 4 bits. Going back to 8 is no reason to fetch those again.
      const Encoding allowed = asked == Bits::kAuto && table.coarsest == Encoding::kInt8
                                   ? std::max(choice.last_read, table.coarsest)
                                   : table.coarsest;
      is_finer |= allowed < std::exchange(choice.last_read, allowed);
    }
    return is_finer;
  });
}

}  // namespace paceline
