#include "runtime/net/frame.h"

#include <gmock/gmock.h>

#include <cstring>

#include "net/test_process.h"
#include "runtime/net/outbox.h"

namespace paceline {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr size_t kLimit = 16 << 20;

std::string Flatten(const Payload& pieces) {
  std::string bytes;
  for (const Bytes& piece : pieces) bytes += piece.text();
  return bytes;
}

std::vector<Frame> Decode(std::string_view stream, size_t chunk_bytes = 4096,
                          PlacesFor places = {}) {
  FrameDecoder decoder(kLimit, std::move(places));
  std::vector<Frame> frames;
  for (size_t at = 0; at < stream.size(); at += chunk_bytes) {
    auto chunk = std::as_bytes(std::span(stream.substr(at, chunk_bytes)));
    while (auto frame = decoder.Feed(chunk)) frames.push_back(std::move(*frame));
  }
  return frames;
}

std::string Head(FrameHeader header, const std::vector<uint64_t>& words = {}) {
  std::string bytes(reinterpret_cast<const char*>(&header), sizeof header);
  for (const uint64_t& word : words)
    bytes.append(reinterpret_cast<const char*>(&word), sizeof word);
  return bytes;
}

TEST(FrameTest, SurvivesBeingCutAnywhereAndAlignsEveryPart) {
  const Payload payload = {Noise(5, 1), Bytes(), Noise(64, 2), Noise(1, 3), Bytes()};
  const std::string stream = Flatten(EncodeFrame({})) + Flatten(EncodeFrame(Numbered(9, payload))) +
                             Flatten(EncodeFarewell("enough"));
  for (size_t chunk = 1; chunk <= stream.size(); ++chunk) {
    const std::vector<Frame> frames = Decode(stream, chunk);
    ASSERT_EQ(frames.size(), 3);
    EXPECT_EQ(NumberOf(frames[1].message), 9);
    EXPECT_EQ(DigestOf(frames[1].message.payload), DigestOf(payload));
    for (const Bytes& part : frames[1].message.payload) {
      EXPECT_EQ(reinterpret_cast<uintptr_t>(part.data()) % 8, 0);
    }
    EXPECT_EQ(frames[2].farewell, "enough");
  }
}

TEST(FrameTest, CopiesABigPartNeitherWhenSendingNorWhenReceiving) {
  const Bytes big = Noise(4 << 20, 1);
  const Payload pieces = EncodeFrame(Numbered(1, {big}));
  ASSERT_EQ(pieces.size(), 2);
  EXPECT_EQ(pieces[1].data(), big.data());

  FrameDecoder decoder(kLimit);
  std::span head = pieces[0].As<std::byte>();
  ASSERT_FALSE(decoder.Feed(head));
  const std::span<std::byte> space = decoder.Space();
  ASSERT_EQ(space.size(), big.size());
  EXPECT_EQ(decoder.Advance(space.size()).value().message.payload.at(0).data(), space.data());
}

TEST(FrameTest, PutsPartsInTheirPlacesAndWritesNothingBeyondThem) {
  const Payload payload = {Noise(5, 1), Noise(20, 2), Noise(12, 3), Noise(20, 4), Noise(3, 5)};
  const std::string stream = Flatten(EncodeFrame(Numbered(1, payload)));
  const Buffer memory(48);
  for (size_t chunk = 1; chunk <= stream.size(); ++chunk) {
    std::ranges::fill(memory.As<char>(), '-');
    const auto places = [&](const pb::Envelope&) {
      return std::vector{memory.Slice(24, 20), memory.Slice(0, 20)};
    };
    const std::vector<Frame> frames = Decode(stream + stream, chunk, places);
    EXPECT_EQ(DigestOf(frames.at(1).message.payload), DigestOf(payload));
    EXPECT_EQ(memory.Share().text(),
              std::string(payload[3].text()) + "----" + std::string(payload[1].text()) + "----");
  }
}

TEST(FrameTest, AnUrgentFramePassesALargeOneAndAnOrdinaryOneDoesNot) {
  const Payload payload = {Noise(301, 1), Bytes(), Noise(64, 2)};
  for (size_t turn = 1; turn < 100; ++turn) {
    Outbox outbox;
    outbox.Add(EncodeFrame(Numbered(1, payload)), /*urgent=*/false);
    outbox.Add(EncodeFrame(Numbered(2)), /*urgent=*/false);
    std::string stream = Flatten(outbox.Take(turn).pieces);
    outbox.Add(EncodeFrame(Numbered(3)), /*urgent=*/true);
    for (Payload next; !(next = outbox.Take(turn).pieces).empty();) stream += Flatten(next);

    const std::vector<Frame> frames = Decode(stream, 1 + Mix(turn) % 200);
    ASSERT_EQ(frames.size(), 3);
    EXPECT_EQ(NumberOf(frames[0].message), 3);
    EXPECT_EQ(DigestOf(frames[1].message.payload), DigestOf(payload));
    EXPECT_EQ(NumberOf(frames[2].message), 2);
  }
}

TEST(FrameTest, NamesWhatIsWrongWithABadFrame) {
  constexpr uint32_t kMessage = FrameHeader::kMessage;
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"GET / HTTP/1.1\r\n\r\n", "no known kind"},
      {Head({FrameHeader::kChunk, 0, 0}), "no known kind"},
      {Head({FrameHeader::kChunk, 0, 99}) + Head({FrameHeader::kChunk, 0, 8}), "no known kind"},
      {Head({kMessage, kMaxParts + 1, 0}), "parts at most"},
      {Head({kMessage, 0, ~uint64_t{0}}), "envelope at most"},
      {Head({kMessage, 2, 0}, {kLimit, 1}), "bytes at most"},
      {Head({kMessage, 2, 0}, {1, ~uint64_t{0}}), "bytes at most"},
      {Head({kMessage, 0, 8}, {~uint64_t{0}}), "cannot be parsed"}};
  for (const auto& bad : cases) {
    EXPECT_THAT([&] { Decode(bad.first); }, ThrowsMessage<InvalidArgument>(HasSubstr(bad.second)));
  }
}

}  // namespace
}  // namespace paceline
