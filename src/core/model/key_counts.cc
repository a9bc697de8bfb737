#include "core/model/key_counts.h"

#include <algorithm>

#include "core/model/size_limits.h"

namespace paceline {

Slot KeyCounts::SlotOf(uint64_t key) const {
  Slot slot = kNoSlot;
  if (exact_) exact_->Find({&key, 1}, &slot);
  return slot;
}

uint8_t KeyCounts::Get(uint64_t key) const {
  if (sketch_) return sketch_->Get(key);
  const Slot slot = SlotOf(key);
  return slot == kNoSlot ? 0 : CountIn(*exact_->Row(slot));
}

void KeyCounts::Raise(uint64_t key, uint8_t count) {
  if (sketch_) return sketch_->Raise(key, count);
  if (!exact_) exact_ = std::make_unique<RowMap>(1);
  Slot slot = kNoSlot;
  exact_->AddMissing({&key, 1}, &slot);
  exact_->Unshare({&slot, 1}, RunInTurn);
  float& stored = *exact_->Row(slot & ~kFresh);
  stored = (slot & kFresh) != 0 ? count : std::max(CountIn(stored), count);
}

void KeyCounts::SketchIfLarge() {
  if (exact_ && exact_->size() > kMostExactKeys) MakeSketch();
}

void KeyCounts::Forget(uint64_t key) {
  if (const Slot slot = SlotOf(key); slot != kNoSlot) exact_->Erase(slot);
}

CountSketch& KeyCounts::MakeSketch() {
  if (sketch_) return *sketch_;
  CountSketch& sketch = sketch_.emplace(table_, shard_);
  const std::unique_ptr<RowMap> exact = std::move(exact_);
  for (Slot slot = 0; exact && slot < exact->size(); ++slot) {
    sketch.Raise(exact->Key(slot), CountIn(*exact->Row(slot)));
  }
  return sketch;
}

void KeyCounts::Freeze(SectionHeader header, std::vector<PieceMaker>& pieces) const {
  header.kind = sketch_ ? SectionKind::kSketch : SectionKind::kCounts;
  header.width = sketch_ ? kSketchBlockFloats : 1;
  if (sketch_) sketch_->Freeze(header, pieces);
  if (exact_) exact_->Freeze(header, {}, pieces);
}

void KeyCounts::Merge(const Section& section) {
  if (section.kind == SectionKind::kSketch) return MakeSketch().Merge(section);
  for (size_t i = 0; i < section.rows; ++i) Raise(section.keys[i], CountIn(section.values[i]));
}

void KeyCounts::Absorb(KeyCounts other) {
  if (!sketch_ && other.exact_keys() > exact_keys()) exact_.swap(other.exact_);
  while (other.exact_keys() > 0) {
    const Slot last = other.exact_keys() - 1;
    Raise(other.exact_->Key(last), CountIn(*other.exact_->Row(last)));
    other.exact_->Erase(last);
  }
  std::vector<PieceMaker> sketch;
  other.Freeze({.table = table_}, sketch);
  for (const PieceMaker& make : sketch) {
    const Payload piece = make();
    for (const Section& section : DecodeSlice(piece)) Merge(section);
  }
}

size_t KeyCounts::bytes() const {
  if (sketch_) return CountSketch::kBytes;
  return exact_ ? exact_->bytes() : 0;
}

}  // namespace paceline
