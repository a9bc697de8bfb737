#pragma once

#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <new>
#include <vector>

#include "core/model/growing_store.h"

#ifdef __SSE2__
#include <emmintrin.h>
#endif

namespace paceline {

using Slot = uint32_t;
constexpr Slot kNoSlot = ~Slot{0};

// A hash table from a key's hash to its slot. It leaves the keys with their rows and keeps one byte
// of each hash, which makes it about 8 bytes a row, with one cache line to most lookups.
class SlotIndex {
 public:
  // Empties it, with room for more than `capacity` slots. It needs this before any other call.
  // It takes memory from `store`, which must outlive it.
  void Reset(size_t capacity, GrowingStore& store) {
    buckets_ = capacity / kFillPerBucket + 1;
    size_ = 0;
    chunks_.resize((buckets_ + kChunkBuckets - 1) / kChunkBuckets);
    for (Chunk*& chunk : chunks_) {
      chunk = new (chunk != nullptr ? chunk : store.Take(sizeof(Chunk))) Chunk();
    }
  }

  size_t size() const { return size_; }
  bool full() const { return size_ == buckets_ * kFillPerBucket; }

  void Prefetch(uint64_t hash) const { __builtin_prefetch(&At(Home(hash))); }

  // The first slot filed under this hash that `is_wanted` accepts, or kNoSlot.
  template <typename Predicate>
  Slot Find(uint64_t hash, const Predicate& is_wanted) const {
    size_t at = Home(hash);
    for (size_t probes = buckets_; probes > 0; --probes, at = Next(at)) {
      const Bucket& bucket = At(at);
      for (uint32_t cells = bucket.Matching(TagOf(hash)); cells != 0; cells &= cells - 1) {
        const Slot slot = bucket.slots[std::countr_zero(cells)];
        if (is_wanted(slot)) return slot;
      }
      if (bucket.passed_by == 0) break;
    }
    return kNoSlot;
  }

  // It must not be full.
  void Insert(uint64_t hash, Slot slot) {
    size_t at = Home(hash);
    for (; At(at).Matching(kEmpty) == 0; at = Next(at)) ++At(at).passed_by;
    const int cell = std::countr_zero(At(at).Matching(kEmpty));
    At(at).tags[cell] = TagOf(hash);
    At(at).slots[cell] = slot;
    ++size_;
  }

  // The slot must be there.
  void Erase(uint64_t hash, Slot slot) {
    for (size_t at = Home(hash);; at = Next(at)) {
      Bucket& bucket = At(at);
      for (uint32_t cells = bucket.Matching(TagOf(hash)); cells != 0; cells &= cells - 1) {
        if (const int cell = std::countr_zero(cells); bucket.slots[cell] == slot) {
          bucket.tags[cell] = kEmpty;
          --size_;
          return;
        }
      }
      --bucket.passed_by;
    }
  }

  // Appends the slots of all hashes from `first` to `last`, and a few of their neighbours.
  void AppendSlots(uint64_t first, uint64_t last, std::vector<Slot>& slots) const {
    const size_t homes = Home(last) - Home(first) + 1;
    for (size_t at = Home(first), done = 1; done <= buckets_; ++done, at = Next(at)) {
      const Bucket& bucket = At(at);
      for (size_t cell = 0; cell < kCells; ++cell) {
        if (bucket.tags[cell] != kEmpty) slots.push_back(bucket.slots[cell]);
      }
      if (done >= homes && bucket.passed_by == 0) break;
    }
  }

 private:
  static constexpr size_t kCells = 12;
  static constexpr size_t kFillPerBucket = 10;
  static constexpr uint8_t kEmpty = 0;

  struct alignas(64) Bucket {
    std::array<uint8_t, kCells> tags = {};
    uint32_t passed_by = 0;  // Entries that found this bucket full and lie further on.
    std::array<Slot, kCells> slots = {};

    // One bit for each cell with this tag.
    uint32_t Matching(uint8_t tag) const {
#ifdef __SSE2__
      const __m128i head = _mm_load_si128(reinterpret_cast<const __m128i*>(this));
      const __m128i equal = _mm_cmpeq_epi8(head, _mm_set1_epi8(static_cast<char>(tag)));
      return _mm_movemask_epi8(equal) & ((1 << kCells) - 1);
#else
      uint32_t cells = 0;
      for (size_t cell = 0; cell < kCells; ++cell) cells |= uint32_t{tags[cell] == tag} << cell;
      return cells;
#endif
    }
  };

  // Growing by chunks frees nothing. One array would leave holes in the heap that nothing fits.
  static constexpr size_t kChunkBuckets = 16;
  using Chunk = std::array<Bucket, kChunkBuckets>;
  Bucket& At(size_t at) const { return (*chunks_[at / kChunkBuckets])[at % kChunkBuckets]; }

  // Bits 8 to 15 of a hash are left for choosing among several indexes.
  static uint8_t TagOf(uint64_t hash) {
    const auto tag = static_cast<uint8_t>(hash);
    return tag == kEmpty ? 1 : tag;
  }
  size_t Home(uint64_t hash) const { return (hash >> 32) * buckets_ >> 32; }
  size_t Next(size_t at) const { return at + 1 == buckets_ ? 0 : at + 1; }

  std::vector<Chunk*> chunks_;
  size_t buckets_ = 0;
  size_t size_ = 0;
};

}  // namespace paceline
