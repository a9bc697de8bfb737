#include "core/protocol/wire/packed_keys.h"

#include <algorithm>
#include <bit>
#include <cstring>
#include <functional>
#include <optional>

#include "core/model/key_order.h"
#include "core/model/size_limits.h"
#include "core/model/slice_format.h"
#include "core/model/vectorize.h"
#include "core/protocol/wire/key_gaps.h"

namespace paceline {
namespace {

// Fewer keys save less than their own part costs.
constexpr size_t kFewestKeys = 64;
constexpr int kKeyBytes = sizeof(uint64_t);

// One plane follows for each byte that varies, with that byte of every key.
struct PackedHeader {
  uint64_t common = 0;  // The other bytes.
  uint32_t keys = 0;
  uint32_t varying = 0;  // Bit i is for byte i.

  bool Varies(int byte) const { return (varying >> byte & 1U) != 0; }
  size_t bytes() const { return sizeof(PackedHeader) + size_t{keys} * std::popcount(varying); }
};

// For keys that are in order, the gaps after the first follow. It starts as a PackedHeader does.
struct GapsHeader {
  enum Form : uint32_t { kOfKeys = 1 << kKeyBytes, kOfRanks };

  uint64_t first = 0;
  uint32_t keys = 0;
  Form form = kOfKeys;
  TableId table = 0;  // For the ranks.
};

PACELINE_VECTORIZED void WritePlane(std::span<const uint64_t> keys, int byte,
                                    uint8_t* __restrict plane) {
  for (size_t i = 0; i < keys.size(); ++i) plane[i] = static_cast<uint8_t>(keys[i] >> 8 * byte);
}

PACELINE_VECTORIZED void ReadPlane(const uint8_t* __restrict plane, int byte,
                                   std::span<uint64_t> keys) {
  for (size_t i = 0; i < keys.size(); ++i) keys[i] |= uint64_t{plane[i]} << 8 * byte;
}

PackedHeader HeaderFor(std::span<const uint64_t> keys) {
  const uint64_t differing = DifferingBits(keys) | 1;  // One plane at least bounds the unpacking.
  PackedHeader header{.common = keys[0], .keys = static_cast<uint32_t>(keys.size())};
  for (int byte = 0; byte < kKeyBytes; ++byte) {
    const uint64_t bits = uint64_t{0xff} << 8 * byte;
    if ((differing & bits) == 0) continue;
    header.varying |= 1U << byte;
    header.common &= ~bits;
  }
  return header;
}

// False at the first key that is out of order.
template <typename Rank>
bool FindGaps(std::span<const uint64_t> keys, const Rank& rank_of, std::span<uint64_t> gaps) {
  uint64_t last = rank_of(keys[0]);
  for (size_t i = 0; i < gaps.size(); ++i) {
    const uint64_t rank = rank_of(keys[i + 1]);
    if (rank < last) return false;
    gaps[i] = rank - std::exchange(last, rank);
  }
  return true;
}

std::optional<Bytes> PackGaps(TableId table, std::span<const uint64_t> keys) {
  const auto rank_of = [&](uint64_t key) { return RankOfHash(table, key); };
  GapsHeader header{.first = keys[0], .keys = static_cast<uint32_t>(keys.size())};
  const Buffer room((keys.size() - 1) * kKeyBytes);
  const std::span<uint64_t> gaps = room.As<uint64_t>();
  if (!FindGaps(keys, std::identity(), gaps)) {
    if (!FindGaps(keys, rank_of, gaps)) return std::nullopt;
    header = {rank_of(keys[0]), header.keys, GapsHeader::kOfRanks, table};
  }
  const GapWriter writer(gaps);
  const size_t bytes = sizeof header + writer.bytes();
  if (bytes >= std::min(HeaderFor(keys).bytes(), keys.size_bytes())) return std::nullopt;
  const Buffer packed(bytes);
  std::memcpy(packed.data(), &header, sizeof header);
  writer.Write(packed.data() + sizeof header);
  return packed.Share();
}

std::optional<Bytes> PackPlanes(std::span<const uint64_t> keys) {
  // The first few tell hashes apart.
  if (std::popcount(HeaderFor(keys.first(kFewestKeys)).varying) == kKeyBytes) return std::nullopt;
  const PackedHeader header = HeaderFor(keys);
  if (header.bytes() >= keys.size_bytes()) return std::nullopt;
  const Buffer packed(header.bytes());
  std::memcpy(packed.data(), &header, sizeof header);
  uint8_t* plane = packed.As<uint8_t>().data() + sizeof header;
  for (int byte = 0; byte < kKeyBytes; ++byte) {
    if (header.Varies(byte)) WritePlane(keys, byte, std::exchange(plane, plane + keys.size()));
  }
  return packed.Share();
}

std::optional<Bytes> Pack(const Section& section) {
  if (section.keys.size() < kFewestKeys) return std::nullopt;
  std::optional<Bytes> gaps = PackGaps(section.table, section.keys);
  return gaps ? gaps : PackPlanes(section.keys);
}

[[noreturn]] void Refuse() { throw InvalidArgument("malformed packed keys"); }

template <typename Header>
Header HeaderOf(const Bytes& packed) {
  Header header;
  if (packed.size() < sizeof header) Refuse();
  std::memcpy(&header, packed.data(), sizeof header);
  return header;
}

void UnpackGaps(const Bytes& packed, std::span<uint64_t> keys) {
  const auto header = HeaderOf<GapsHeader>(packed);
  keys[0] = header.first;
  if (header.form > GapsHeader::kOfRanks ||
      !AddUpGaps(packed.As<std::byte>().subspan(sizeof header), header.first, keys.subspan(1))) {
    Refuse();
  }
  if (header.form == GapsHeader::kOfKeys) return;
  for (uint64_t& key : keys) key = HashOfRank(header.table, key);
}

void UnpackPlanes(const Bytes& packed, std::span<uint64_t> keys) {
  const auto header = HeaderOf<PackedHeader>(packed);
  if (header.varying == 0 || header.bytes() != packed.size()) Refuse();
  std::ranges::fill(keys, header.common);
  const uint8_t* plane = packed.As<uint8_t>().data() + sizeof header;
  for (int byte = 0; byte < kKeyBytes; ++byte) {
    if (header.Varies(byte)) ReadPlane(std::exchange(plane, plane + header.keys), byte, keys);
  }
}

Bytes Unpack(const Bytes& packed, size_t& bytes_left) {
  const auto header = HeaderOf<PackedHeader>(packed);
  const size_t bytes = size_t{header.keys} * kKeyBytes;
  if (header.keys == 0 || header.keys > packed.size() || bytes > bytes_left) Refuse();
  bytes_left -= bytes;
  const Buffer keys(bytes);
  (header.varying < GapsHeader::kOfKeys ? UnpackPlanes : UnpackGaps)(packed, keys.As<uint64_t>());
  return keys.Share();
}

}  // namespace

// A slice's blocks may each be a part of their own, so the keys are cut out of theirs.
void PackKeys(Payload& slice, PackedParts& packed_parts) {
  if (SizeOf(slice) < kFewestKeys * kKeyBytes) return;
  const Sections sections = DecodeSlice(slice);
  const Section* section = sections.begin();
  Payload parts;
  for (Bytes rest : slice) {
    for (; section != sections.end(); ++section) {
      if (section->keys.empty()) continue;
      const size_t start =
          std::bit_cast<uintptr_t>(section->keys.data()) - std::bit_cast<uintptr_t>(rest.data());
      if (start >= rest.size()) break;
      std::optional<Bytes> packed = Pack(*section);
      if (!packed) continue;
      if (start > 0) parts.push_back(rest.Slice(0, start));
      packed_parts.Add(parts.size());
      parts.push_back(*std::move(packed));
      const size_t end = start + section->keys.size_bytes();
      rest = rest.Slice(end, rest.size() - end);
    }
    if (!rest.empty()) parts.push_back(std::move(rest));
  }
  slice = std::move(parts);
}

void UnpackKeys(Payload& slice, const PackedParts& packed_parts, size_t most_bytes) {
  for (const uint32_t part : packed_parts) {
    if (part >= slice.size()) Refuse();
    slice[part] = Unpack(slice[part], most_bytes);
  }
}

void PackKeys(Message& message) {
  PackKeys(message.payload, *message.envelope.mutable_packed_parts());
}

void UnpackKeys(Message& message) {
  UnpackKeys(message.payload, message.envelope.packed_parts(), kMaxStepBytes);
  message.envelope.clear_packed_parts();
}

}  // namespace paceline
