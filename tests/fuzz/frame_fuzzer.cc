// Any bytes must be refused or decoded, and what is decoded must survive being sent again.
#include <algorithm>

#include "core/base/check.h"
#include "runtime/net/frame.h"

namespace paceline {
namespace {

constexpr size_t kMaxMessageBytes = size_t{4} << 20;

void CheckRoundTrip(const Message& message) {
  FrameDecoder decoder(2 * kMaxMessageBytes);
  std::optional<Frame> copy;
  for (const Bytes& piece : EncodeFrame(message)) {
    PACELINE_CHECK(!copy);
    std::span bytes = piece.As<std::byte>();
    copy = decoder.Feed(bytes);
    PACELINE_CHECK(bytes.empty());
  }
  PACELINE_CHECK(copy && copy->message.envelope.body_case() == message.envelope.body_case());
  PACELINE_CHECK(
      std::ranges::equal(copy->message.payload, message.payload, {}, &Bytes::text, &Bytes::text));
}

void Decode(std::span<const std::byte> stream, size_t chunk_bytes) {
  FrameDecoder decoder(kMaxMessageBytes);
  while (!stream.empty()) {
    std::span chunk = stream.first(std::min(chunk_bytes, stream.size()));
    stream = stream.subspan(chunk.size());
    while (const std::optional<Frame> frame = decoder.Feed(chunk)) CheckRoundTrip(frame->message);
  }
}

}  // namespace
}  // namespace paceline

// The first byte says how the stream is cut up.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  if (size == 0) return 0;
  const google::protobuf::LogSilencer quiet;
  try {
    paceline::Decode(std::as_bytes(std::span(data, size)).subspan(1), data[0] + 1);
  } catch (const paceline::InvalidArgument&) {
    // A refusal is a right answer.
  }
  return 0;
}
