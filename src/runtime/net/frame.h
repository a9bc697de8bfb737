#pragma once

#include <array>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "core/protocol/wire/message.h"

namespace paceline {

// A frame is this header, each part's length in 64 bits, the envelope, then the parts. The envelope
// and each part are padded to 8 bytes. Numbers are little-endian.
struct FrameHeader {
  static constexpr uint32_t kMessage = 0x01464c50;
  static constexpr uint32_t kFarewell = 0x02464c50;  // Its envelope is the reason, as text.
  // Only `envelope_bytes` follow. Chunks, joined, make a second stream of frames, so that other
  // frames can pass a large one.
  static constexpr uint32_t kChunk = 0x03464c50;

  uint32_t kind = 0;
  uint32_t parts = 0;
  uint64_t envelope_bytes = 0;
};

constexpr size_t kMaxParts = size_t{1} << 20;
constexpr size_t kMaxEnvelopeBytes = size_t{64} << 20;

// The pieces to write, in order. They share the payload's memory.
Payload EncodeFrame(Message message);
Payload EncodeFarewell(std::string_view reason);
Bytes EncodeChunkHeader(size_t bytes);

struct Frame {
  Message message;
  std::optional<std::string> farewell;  // Why the peer is closing the connection.
};

// Gives memory that is waiting for a large message's parts. Each buffer, in order, takes the next
// part of exactly its size.
using PlacesFor = std::function<std::vector<Buffer>(const pb::Envelope&)>;

// Turns a stream of bytes into frames. It says where the next bytes belong, so that a socket can
// put them there without a copy. It holds no memory between frames.
class FrameDecoder {
 public:
  explicit FrameDecoder(size_t max_message_bytes, PlacesFor places_for = {})
      : max_message_bytes_(max_message_bytes), places_for_(std::move(places_for)) {}

  // Never empty.
  std::span<std::byte> Space();
  // Takes note of bytes put at the front of Space(). Throws InvalidArgument for a malformed or
  // oversized frame, after which the stream is useless.
  std::optional<Frame> Advance(size_t count);
  // Copies from the front of `bytes`, and shortens it, until a frame is whole or none are left.
  std::optional<Frame> Feed(std::span<const std::byte>& bytes);
  bool InFrame() const { return stage_ != Stage::kHeader || filled_ > 0 || chunks_; }

 private:
  enum class Stage : uint8_t { kHeader, kPreamble, kParts, kChunk };

  std::optional<Frame> AdvanceInChunk(size_t count);
  void TakeHeader();
  void TakePreamble();
  void TakeParts();
  void StartRun();
  bool HasPlace(size_t part) const;
  std::span<const uint64_t> lengths() const;

  size_t max_message_bytes_;
  PlacesFor places_for_;
  Stage stage_ = Stage::kHeader;
  size_t filled_ = 0;
  FrameHeader header_;
  Buffer preamble_;  // The lengths and the envelope.
  Buffer run_;       // One big part, or several small ones.
  size_t run_end_ = 0;
  std::vector<Buffer> places_;        // The next one last.
  std::array<std::byte, 8> padding_;  // A place has no room for it.
  std::optional<Frame> frame_;
  std::unique_ptr<FrameDecoder> chunks_;
  bool reads_chunks_ = false;
};

}  // namespace paceline
