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

Encoding Asked(const pb::TableSpec& spec, Bits bits) {
  if (bits == Bits::k8 && spec.dim() >= kNarrowestInt8Row) return Encoding::kInt8;
  return bits == Bits::k32 && !spec.bf16() ? Encoding::kFloat32 : Encoding::kBf16;
}

// `automatic` is what kAuto stands for now, in a table that is worth rounding.
Encoding Coarsest(const pb::TableSpec& spec, Bits bits, Bits automatic) {
  if (bits != Bits::kAuto) return Asked(spec, bits);
  const bool is_large = spec.dim() > 0 || spec.size() >= kFewestFloatsWorthRounding;
  return Asked(spec, is_large && Learns(spec.optimizer()) ? automatic : Bits::k32);
}

}  // namespace

Bits ParseBits(std::string_view text) {
  for (const Bits bits : {Bits::kAuto, Bits::k8, Bits::k16, Bits::k32}) {
    if (text == FormatBits(bits)) return bits;
  }
  throw InvalidArgument(fmt::format("bits must be 8, 16, 32 or auto, not '{}'", text));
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
bool RoundingPolicy::RoundsByItself(const Session& session, const OpenStep& step) const {
  return driver_.has_links() && step.bound != kLockstep && session.view().live_workers() > 1;
}

void RoundingPolicy::MarkPush(std::span<TableRows> tables, const OpenStep& step) {
  driver_.With([&](const Session& session) {
    const Bits automatic = RoundsByItself(session, step) ? Bits::k8 : Bits::k32;
    for (TableRows& table : tables) {
      table.coarsest =
          Coarsest(*table.spec, ChoiceFor(session, table.spec->name()).bits, automatic);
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
  return driver_.With([&](const Session& session) {
    // Rows in 8 bits would halve the download again, but their loss has yet to be measured on
    // enough models. A job that its download limits can ask for k8. See journal/rounding.md.
    const Bits automatic = RoundsByItself(session, step) ? Bits::k16 : Bits::k32;
    bool is_finer = false;
    for (TableKeys& table : tables) {
      Choice& choice = ChoiceFor(session, table.spec->name());
      // A table that is not trained may hold data, such as ids, which must keep every digit.
      table.coarsest =
          Coarsest(*table.spec, choice.bits, choice.is_trained ? automatic : Bits::k32);
      is_finer |= table.coarsest < std::exchange(choice.last_read, table.coarsest);
    }
    return is_finer;
  });
}

}  // namespace paceline
