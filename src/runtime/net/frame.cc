#include "runtime/net/frame.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <utility>

namespace paceline {
namespace {

static_assert(std::endian::native == std::endian::little);

// Neighbouring parts share a buffer up to this size. A bigger part has its own.
constexpr size_t kRunBytes = size_t{1} << 20;
constexpr std::array<std::byte, 8> kZeros{};

constexpr size_t Padded(size_t size) { return (size + 7) / 8 * 8; }

size_t PreambleBytes(const FrameHeader& header) {
  return header.parts * sizeof(uint64_t) + Padded(header.envelope_bytes);
}

// Everything before the parts. The caller fills in the lengths and the envelope.
Buffer NewHead(const FrameHeader& header) {
  Buffer head(sizeof header + PreambleBytes(header));
  head.As<uint64_t>().back() = 0;
  std::memcpy(head.data(), &header, sizeof header);
  return head;
}

void CheckLimit(std::string_view what, size_t size, size_t limit) {
  if (size > limit)
    throw InvalidArgument(fmt::format("a message may have {} {} at most", limit, what));
}

}  // namespace

Payload EncodeFrame(Message message) {
  const Buffer head = NewHead({FrameHeader::kMessage, static_cast<uint32_t>(message.payload.size()),
                               message.envelope.ByteSizeLong()});
  auto* length = reinterpret_cast<uint64_t*>(head.data() + sizeof(FrameHeader));
  Payload pieces;
  pieces.reserve(message.payload.size() + 1);
  pieces.push_back(head.Share());
  for (Bytes& part : message.payload) {
    const size_t size = *length++ = part.size();
    if (size > 0) pieces.push_back(std::move(part));
    if (size % 8 != 0) pieces.emplace_back(nullptr, kZeros.data(), Padded(size) - size);
  }
  message.envelope.SerializeWithCachedSizesToArray(reinterpret_cast<uint8_t*>(length));
  return pieces;
}

Payload EncodeFarewell(std::string_view reason) {
  const Buffer head = NewHead({FrameHeader::kFarewell, 0, reason.size()});
  std::ranges::copy(reason, head.As<char>().subspan(sizeof(FrameHeader)).begin());
  return {head.Share()};
}

Bytes EncodeChunkHeader(size_t bytes) {
  const Buffer head(sizeof(FrameHeader));
  head.As<FrameHeader>()[0] = {FrameHeader::kChunk, 0, bytes};
  return head.Share();
}

std::span<std::byte> FrameDecoder::Space() {
  if (stage_ == Stage::kChunk) {
    const std::span<std::byte> space = chunks_->Space();
    return space.first(std::min(space.size(), header_.envelope_bytes - filled_));
  }
  if (stage_ == Stage::kHeader) {
    return std::as_writable_bytes(std::span(&header_, 1)).subspan(filled_);
  }
  const Buffer& buffer = stage_ == Stage::kPreamble ? preamble_ : run_;
  if (filled_ < buffer.size()) return buffer.As<std::byte>().subspan(filled_);
  return std::span(padding_).first(Padded(filled_) - filled_);
}

std::optional<Frame> FrameDecoder::Advance(size_t count) {
  if (stage_ == Stage::kChunk) return AdvanceInChunk(count);
  filled_ += count;
  while (Space().empty()) {
    filled_ = 0;
    if (stage_ == Stage::kHeader) {
      TakeHeader();
      continue;
    }
    stage_ == Stage::kPreamble ? TakePreamble() : TakeParts();
    if (frame_->message.payload.size() == header_.parts) {
      stage_ = Stage::kHeader;
      preamble_ = run_ = {};
      places_ = std::vector<Buffer>();
      return std::exchange(frame_, std::nullopt);
    }
    StartRun();
  }
  return std::nullopt;
}

std::optional<Frame> FrameDecoder::AdvanceInChunk(size_t count) {
  std::optional<Frame> frame = chunks_->Advance(count);
  filled_ += count;
  if (filled_ == header_.envelope_bytes) {
    filled_ = 0;
    stage_ = Stage::kHeader;
    if (!chunks_->InFrame()) chunks_.reset();
  }
  return frame;
}

std::optional<Frame> FrameDecoder::Feed(std::span<const std::byte>& bytes) {
  while (!bytes.empty()) {
    const std::span<std::byte> space = Space();
    const size_t count = std::min(space.size(), bytes.size());
    std::memcpy(space.data(), bytes.data(), count);
    bytes = bytes.subspan(count);
    if (std::optional<Frame> frame = Advance(count)) return frame;
  }
  return std::nullopt;
}

void FrameDecoder::TakeHeader() {
  if (header_.kind == FrameHeader::kChunk && header_.envelope_bytes > 0 && !reads_chunks_) {
    if (!chunks_) chunks_ = std::make_unique<FrameDecoder>(max_message_bytes_, places_for_);
    chunks_->reads_chunks_ = true;
    stage_ = Stage::kChunk;
    return;
  }
  if (header_.kind != FrameHeader::kMessage && header_.kind != FrameHeader::kFarewell) {
    throw InvalidArgument("malformed frame: its header is of no known kind");
  }
  CheckLimit("parts", header_.parts, kMaxParts);
  CheckLimit("bytes in its envelope", header_.envelope_bytes,
             std::min(kMaxEnvelopeBytes, max_message_bytes_));
  preamble_ = Buffer(PreambleBytes(header_));
  stage_ = Stage::kPreamble;
}

void FrameDecoder::TakePreamble() {
  size_t total = header_.envelope_bytes;
  for (const uint64_t length : lengths()) {
    total += std::min(length, max_message_bytes_ + 1);
    CheckLimit("bytes", total, max_message_bytes_);
  }
  const std::span envelope =
      preamble_.As<char>().subspan(lengths().size_bytes(), header_.envelope_bytes);
  Frame& frame = frame_.emplace();
  if (header_.kind == FrameHeader::kFarewell) {
    frame.farewell.emplace(envelope.begin(), envelope.end());
  } else if (!frame.message.envelope.ParseFromArray(envelope.data(),
                                                    static_cast<int>(envelope.size()))) {
    throw InvalidArgument("malformed frame: its envelope cannot be parsed");
  }
  frame.message.payload.reserve(header_.parts);
  if (!places_for_ || header_.parts < 2) return;
  places_ = places_for_(frame.message.envelope);
  std::ranges::reverse(places_);
}

void FrameDecoder::TakeParts() {
  Payload& payload = frame_->message.payload;
  const Bytes run = run_.Share();
  size_t offset = 0;
  for (size_t i = payload.size(); i < run_end_; ++i) {
    payload.push_back(run.Slice(offset, lengths()[i]));
    offset += Padded(lengths()[i]);
  }
}

void FrameDecoder::StartRun() {
  stage_ = Stage::kParts;
  const size_t first = frame_->message.payload.size();
  run_end_ = first + 1;
  if (HasPlace(first)) {
    run_ = std::move(places_.back());
    return places_.pop_back();
  }
  size_t bytes = Padded(lengths()[first]);
  while (run_end_ < header_.parts && !HasPlace(run_end_) &&
         bytes + lengths()[run_end_] <= kRunBytes) {
    bytes += Padded(lengths()[run_end_++]);
  }
  run_ = Buffer(bytes);
}

bool FrameDecoder::HasPlace(size_t part) const {
  return !places_.empty() && places_.back().size() == lengths()[part];
}

std::span<const uint64_t> FrameDecoder::lengths() const {
  return preamble_.As<const uint64_t>().first(header_.parts);
}

}  // namespace paceline
