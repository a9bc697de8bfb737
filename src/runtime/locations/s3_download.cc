#include "runtime/locations/s3_download.h"

#include <absl/strings/numbers.h>
#include <fmt/core.h>

#include <algorithm>
#include <cstring>

#include "paceline/errors.h"

namespace paceline {
namespace {

constexpr uint64_t kBytesPerBlock = 2 << 20;
constexpr uint64_t kBlocksAhead = 6;
// Enough to read at two places in turn, as an export's keys and values are.
constexpr size_t kBlocksKept = 2 * (kBlocksAhead + 3);
constexpr int kRangeNotSatisfiable = 416;

std::string RangeHeader(uint64_t begin, uint64_t end) {
  return fmt::format("range: bytes={}-{}", begin, end - 1);
}

}  // namespace

// It asks for the first byte, since the reply to a HEAD does not say why it is refused.
std::optional<S3Object> S3Object::Find(const S3Client& client, const std::string& key) {
  if (key.empty() || key.ends_with('/')) return std::nullopt;
  const S3Request request{.key = key, .headers = {RangeHeader(0, 1)}};
  const S3Reply reply = client.Try(request);
  if (reply.error_code == "NoSuchKey") return std::nullopt;
  if (reply.status == kRangeNotSatisfiable) return S3Object{.key = key};
  if (!reply.ok()) client.Refuse(request, reply);
  S3Object object{.key = key, .etag = reply.etag, .writer = reply.writer, .age = reply.age};
  const std::string size = reply.content_range.substr(reply.content_range.find('/') + 1);
  if (!reply.body.empty() && !absl::SimpleAtoi(size, &object.size)) {
    throw Error(fmt::format("cannot read {}: its server gives no ranges", client.UrlOf(key)));
  }
  return object;
}

S3Download::~S3Download() {
  for (Block& block : blocks_) block.bytes.Interrupt();
}

void S3Download::Read(uint64_t offset, std::span<std::byte> out) {
  if (offset + out.size() > object_.size) {
    throw Error(fmt::format("{} shrank while it was read", name()));
  }
  const std::string url = name();
  while (!out.empty()) {
    const uint64_t number = offset / kBytesPerBlock;
    const Errand<std::string>& block = Want(number);
    FetchAheadOf(number);
    const std::string_view bytes =
        std::string_view(block.Await(url)).substr(offset % kBytesPerBlock, out.size());
    std::memcpy(out.data(), bytes.data(), bytes.size());
    offset += bytes.size();
    out = out.subspan(bytes.size());
  }
}

const Errand<std::string>& S3Download::Want(uint64_t number) {
  if (const auto kept = std::ranges::find(blocks_, number, &Block::number); kept != blocks_.end()) {
    blocks_.splice(blocks_.begin(), blocks_, kept);
  } else {
    blocks_.push_front({number, Errand<std::string>([this, number] { return Fetch(number); })});
    if (blocks_.size() > kBlocksKept) blocks_.pop_back();
  }
  return blocks_.front().bytes;
}

void S3Download::FetchAheadOf(uint64_t number) {
  const bool is_read_in_order = std::ranges::count(blocks_, number - 1, &Block::number) > 0;
  if (!is_read_in_order) return;
  const uint64_t last = std::min(number + kBlocksAhead, (object_.size - 1) / kBytesPerBlock);
  for (uint64_t ahead = number + 1; ahead <= last; ++ahead) Want(ahead);
}

std::string S3Download::Fetch(uint64_t number) const {
  const uint64_t begin = number * kBytesPerBlock;
  const uint64_t end = std::min(begin + kBytesPerBlock, object_.size);
  const S3Request request{.key = object_.key,
                          .headers = {RangeHeader(begin, end), "if-match: " + object_.etag}};
  S3Reply reply = client_->Try(request);
  if (reply.status == kPreconditionFailed) {
    throw Unavailable(fmt::format("{} was replaced while it was read. Try again", name()));
  }
  if (!reply.ok()) client_->Refuse(request, reply);
  if (reply.body.size() != end - begin) {
    throw Error(fmt::format("cannot read {}: its server gave {} bytes for {}", name(),
                            reply.body.size(), end - begin));
  }
  return std::move(reply.body);
}

}  // namespace paceline
